# A restored history vouched for another run's bytes

## Found by

The tester of the changes to streams.

## How it showed

A sender's state was restored from an earlier run with other bytes, and its application resumed just beyond it, at a cursor of its own. A later rerun with the
earlier run's bytes had its flush succeed (`core/restored-history-vouches-for-other-bytes`). One with the right bytes failed with `diverged`.

## Cause

The history kept its old places when the saved cursor jumped to one that no digest linked to them. The [check between commits](rerun-could-not-flush-between-commits.md)
took a jump of one message for none, and a finished sender without its receiver trusted every place.

## Fix

When the cursor moves on after such a jump, the history is kept only if the receiver's Answer has shown the same bytes at the saved cursor. After a plain kill it has.

## Cost

If the receiver no longer remembers that place, the earlier history is lost, as if the sender's state had been.

## Test

`JumpAhead.*`. Those that leave no place failed before.

## Tried and failed

Looking for gaps in the messages' numbers was not enough, as above. Dropping the history at every jump would lose it at most kills of a seekable sender.
