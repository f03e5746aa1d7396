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

A receiver whose application resumes at a place that its history lacks has no such witness. It keeps the history only if the first sender to attach is its last one,
and has had nothing acknowledged beyond the saved cursor. After plain kills that is so.

## Cost

If the receiver no longer remembers that place, the earlier history is lost, as if the sender's state had been. A receiver loses its earlier commits if it is
killed between its application's save and the commit, and its sender loses its state before they meet again. A rerun that flushes before the receiver's position then fails with `aborted`.

## Test

`JumpAhead.*` and `ReceiverJumpsAhead.*`. Those that leave no place failed before.

## Tried and failed

Looking for gaps in the messages' numbers was not enough, as above. Dropping the history at every jump would lose it at most kills of a seekable sender.

If both states are restored from one run, and only the receiving application's cursor is of another, both ends see just what they do after a plain kill. The old
bytes are then acknowledged until the sender reaches that cursor, where it fails with `diverged`. That is **still open** (`ReceiverJumpsAhead.OpenBug*`).
Dropping the history there too would fail reruns after plain kills, and only a sync before every hand-over could tell the two apart.
