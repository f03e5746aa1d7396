# Waits that cannot end

Heartbeats prove that a peer's network thread is alive, and nothing more. Checks from outside found several waits in which both ends
showed `flowing` for ever, and one in which a live peer was called dead. Each end now says in its heartbeat what it waits for, and for
how long that wait has not advanced. This page records what each kind of wait does with that.

## A burst larger than the queue limit

The limit of 256 MiB counted messages until their commit. With 60 buckets of 25 MB and one commit, the sender waited for a commit and the
receiver for the next bucket.

| Option | Verdict |
| --- | --- |
| Only a default of 2 GiB | Moves the deadlock to a larger burst, and lets every slow reader cost its sender eight times the memory |
| Raise the limit to the declared burst | Bursts need not be declared, and a large declaration would silently lift the bound |
| Fail with a clear error | The pattern is legitimate |
| Count only what the receiving application has not been handed | Chosen |

The credit in a Status already tells how much was handed over, so the wire did not change. An ephemeral stream never goes back before that
place, so it frees those messages. A durable one must keep them, and its memory is now bounded by how often the receiver commits. While the
receiver's disk has been busy for over 100 ms, handing over makes no room, or a hung disk would let 30 s of data pile up.

That left the plainest training loop stuck: each worker sends its whole burst, and only then receives its neighbour's. No accounting helps there, since
the bytes must lie somewhere. So a limit that the user did not choose grows to 2 GiB once a receiver has taken nothing for a second. That costs the job
one second once, and a reader that is slow but steady still holds its sender to 256 MiB. Beyond 2 GiB such workers block each other, as they would on TCP.

## A sender that is behind its receiver

A sender that resumes early has one digest to check against: the one where the receiver stands. A flush before that place used to pass,
because the saved cursor was beyond it. That was a wrong answer if the bytes differed. On an empty disk it waited for ever.

| Option | Verdict |
| --- | --- |
| Wait, show a stall, and fail | True, but a job that repeats its steps and flushes each one could never resume. That had worked |
| Return false, as for a seek | Programs on streams that cannot seek ignore the result, and would take it for success |
| A log of every commit on the receiver's disk | Complete, but it grows without bound, and is a new stored format |
| The receiver's last 8,192 commits in memory (256 KB at most) | Chosen, with the first option where the commit is not remembered |

My first plan was to fail any stream that stood behind its receiver for the timeout. But a job that recomputes a step each minute is healthy,
and only a caller that waits for an acknowledgement is stuck. So the stream stalls in both cases, and fails only during a flush.

## Disks

1,024 durable streams on a disk with 15 ms syncs needed 31 s of syncs on one thread, and a receiver says nothing until its first save. So
senders timed out. Two changes each remove that. Up to 16 threads now sync at once, and an end that is saving says so.

How long a write has waited does not tell a hung disk from a long queue. The time since any write ended does not either, since one hung file
would hide behind the others. `TimedDisk` uses the time since the *oldest* write ended. In the test, 1,000 streams wait in a queue for more than four
times their timeout, and none fails. A single sync that outlasts the timeout cannot be told from a hang, and fails the stream.

A peer that gives up on its disk falls silent, so the other end would wait a second timeout and then blame the network. It therefore takes a
disk wait that had become a stall to be going on.

Nothing interrupts a hung system call. Closing an endpoint leaves such a thread behind after 3 s, and that thread keeps the folder locked, since its late
write could spoil a successor's state. `send` and `recv` also block in their own files, some of them on the main thread. A limit on each job of
their file threads would have failed the long, healthy pass that digests a whole file. So each call is marked, one thread watches the marks, the
stream is told through `report_disk_wait`, and the process exits a second after the timeout. To a durable stream that is a crash, which is safe.

## Exceptions

After an exception inside the core, any stream may be half changed, so all fail. The failure must work with no memory: the error for that case is
made ahead, and the disk's threads move finished jobs between lists without allocating. The test fails the Nth allocation of the library's
threads for N up to 120, once or for good.

## What is left to deadlines

When each application waits for the other, neither end can know that no second thread will act. Failing would break a slow but healthy job, so the
stream flows, and the status and a deadline's error name what the peer waits for. The one exception is a `receive` on a stream that has no window and
was never given a buffer. That call throws at the timeout, and the stream lives on.
