# The repair of a stream from before 0.3 was not checked

## Found by

The tester of known bugs that had no test.

## How it showed

A changed record took the place of an acknowledged one, with no error (`durable/repair-of-an-upgraded-stream-delivers-changed-bytes`).

## Cause

The sender dropped its digests when the receiver's were of another kind, and then had nothing to compare with.

## Fix

Such a repair fails with `history_lost`, unless the application says by `checks_source` that it has compared its source. Computing the old
CRC again would be no evidence, since a checksum in the data cancels it.

## Cost

To repair such a stream, one must remove the sender's state.

## Test

`Upgrade.RefusesARepairThatItCannotCheck` and `UpgradedDigest.EmptyReceiver*`.
