# A restored history vouched for another run's bytes

## Found by

The tester of the changes to streams.

## How it showed

A sender's state was restored from an earlier run with other bytes, and its application resumed just beyond it, at a cursor of its own. A later rerun with the
earlier run's bytes had its flush succeed (`core/restored-history-vouches-for-other-bytes`). One with the right bytes failed with `diverged`.
A receiver's restored state did the same, beside a sender that had lost its own (`core/restored-receiver-vouches-for-other-bytes`).

## Cause

The history kept its old places when the saved cursor jumped to one that no digest linked to them. The [check between commits](rerun-could-not-flush-between-commits.md)
took a jump of one message for none, and a finished sender without its receiver trusted every place.

## Fix

When the cursor moves on after such a jump, the history is kept only if the receiver's Answer has shown the same bytes at the saved cursor. After a plain kill it has.

A receiver whose application resumes at a place that its history lacks has no such witness. It drops the history if the sender shows that the state is not the
latest, by having more acknowledged than it has, or anything under another identity.

## Cost

If the receiver no longer remembers that place, the earlier history is lost, as if the sender's state had been.

## Test

`JumpAhead.*` and `ReceiverJumpsAhead.*`. Those that leave no place failed before.

## Tried and failed

Looking for gaps in the messages' numbers was not enough, as above. Dropping the history at every jump would lose it at most kills of a seekable sender.

The receiver's half is **still open** where the sender shows nothing of the kind, as with an empty disk (`ReceiverJumpsAhead.OpenBug*`,
`core/restored-receiver-vouches-for-other-bytes`, `core/receiver-from-a-dropped-branch-vouches-for-it`). Both ends then see just what they do after a kill between the
application's save and its commit. Dropping the history for a sender with an empty disk was built and undone. It failed correct programs for good after that kill
(`core/kill-before-a-commit-drops-the-history`), and still left the third script. The wrong answer needs a sender with wrong bytes too, and ends in `diverged` when that reaches
the cursor. Only a sync before every hand-over could tell the two cases apart.

The last tester found what the rule still costs. A sender's backup from before it last lost its state looks like another sender, so a receiver that was
killed before its commit drops its history, and a flush of those steps fails (`core/senders-older-backup-drops-the-history`). That is **still open**.
