# What only the application knows

Release 0.5 left two rules to the program, and gave a wrong answer if it broke one. This page then said that neither could be enforced. That was wrong: the library cannot
learn the two facts by itself, but it can refuse to go on without them.

## A source that has changed before the cursor

The counting of digests that is chosen here has since [given way to a call of the sender](bugs/watched-digests-were-credited-wrongly.md).

A sender that resumes at `queued()` gives the library only the later bytes. With a changed source, the receiver got the start of one version and the rest of another, and both ends
finished (`durable/changed-source-continues-the-delivered-bytes`). So did a sender that answered a seek with the request's own cursor.

| Option | Programs of 0.5 | Why it won or lost |
| --- | --- | --- |
| Demand a digest at each opening | All change. | A program can pass on the cursor's own, which proves nothing. |
| Let `queued()` start at zero, so that all is queued again and compared | None changes. | It is a silent change. A program that goes on with new messages would have them swallowed wherever they equal old ones. |
| The library reads the source through a callback, and does the seeking | All that resume or seek change. | It is as safe as the next, and needs a thread for the reading, a callback in three languages, and random access. Not built. |
| **Count the program's calls of `extend_digest` as that reading** | Those that follow the manual run unchanged. | Chosen. |
| **A `source_version`, saved at both ends** | Those that read nothing add it. | Chosen, for sources that cannot be read again. |

The manual already told a resuming program to pass the earlier part to `extend_digest`. So the library has seen those bytes, and needs only to follow each digest from zero
(`SourceChecks`). A digest counts if it has the cursor's value and length, and ends after the opening or the request. A program that only repeats a saved digest, or continues one
from an earlier run, has not shown the bytes. The refusal comes at the first `send`, `finish` or `seek`, and changes nothing. A stream's first run needs nothing.

What was tried for the version:

- **Saved by the sender alone.** A sender on an empty disk then has nothing to compare. So the receiver saves it too.
- **Replaced once the source has been shown.** A crash between the first new bytes and the save would leave the old version vouching for them. So a stream has one version for life.
- **Sent only in Progress frames.** A power cut in the receiver's first milliseconds lost it, and failed a healthy sender (`ReceiverJumpsAhead`). A receiver that holds nothing now takes it from the Offer.
- **Believed when neither end has a record.** A changed source would then pass under its own honest version. It is refused, and the bytes must be shown. A digest that continues a CRC of
  release 0.2 cannot be shown, so `checks_source` is now in C and Python too.

A later check found three more ways to a mixed source, each on real processes. The first two had been listed here as pairs that look alike. But their healthy twins can be refused
with an error that names a statement, so the library was guessing.

| The guess | The wrong answer | Now | What that costs |
| --- | --- | --- | --- |
| A stream's first version is believed. | The source had changed since an unversioned run, such as any of release 0.5, and the program gave its true version (`first-version-vouches-for-a-changed-source`). | The bytes must be shown, as if both records were lost. | One run with `checks_source` at an upgrade |
| One digest counts for all senders of the same bytes. | Two files began alike and one changed (`one-digest-vouches-for-two-sources`). | Those senders pass together, once there has been a digest for each. | A program that sends one source to many receivers, and checks it once or on a thread for each, must add `checks_source`. |
| An equal version at the receiver vouches for all that it holds. | All streams of a run had its ID, and a sender met another worker's receiver (`version-vouches-for-another-workers-bytes`). | For a seek, it counts only if that receiver has the sender's saved cursor. | A seekable sender whose state is over 8,192 commits old must show its source. |

Our first fix asked the same of a sender that does not seek. One seed in 40,000 then failed a healthy one, which was killed while it repeated old messages. Its own digest links it to the receiver's anyway.
Letting each digest pass the next sender that goes on would refuse no threads, but that sender may be the changed one. Matching digests to senders by their thread would be another guess.

The fault search now leaves changed sources to the transport. With the check of digests taken out, 7 of its first 1,000 seeds break a promise, and 4 without the comparison of versions.

## History that both ends have lost

A receiver that took its position from its state folder got acknowledged messages again once both folders were restored (`durable/job-restored-as-a-whole-delivers-again`).
We wanted to refuse only at the ambiguous opening, but every opening is ambiguous:

| One history | Its twin, with the same files, packets and calls |
| --- | --- |
| Both ends restart on their own folders, after a power cut. | Both disks were rolled back to a snapshot of that moment, and the effects, in a database, were not. |
| A stream runs for the first time. | Both folders were lost, as with a pod's scratch volume, and the effects were not. |

A file's inode and change time would show a restore by `cp`, but neither of these. So a default would be less safe than a statement, and a durable receiver must now pass
`resume_from`, or say `at_least_once`. A seekable one has said already that it holds nothing past its position. The manual's own receivers passed `resume_from`, and run unchanged.

## What remains

| One history | Its twin, with the same files, packets and calls |
| --- | --- |
| A whole job is restored from a checkpoint, with its effects and its cursor. | The job runs on from that checkpoint for the first time. |
| A source changes under the same `source_version`, or after its bytes were passed to `extend_digest`, or under `checks_source`. For a stream from before release 0.3, which no digest can show, that includes the time before its first version. | The source stays as it was. The library is given no byte of that part again. |

Both twins must deliver, since they have stated all that they can. In the first pair a message comes again only if its effect was lost too, which the fault search now asserts at each message.

## Why the histories stay

A sender that repeats old messages can flush at old places, because each end remembers 8,192 digests. With a version no sender has to repeat, and deleting those histories would save about
450 lines. But the manual lets a sender restart from a checkpoint and flush after each step (`tests/reproducers/lib/steps.py`), and that program would fail.
