# A state from before a conversion took a fingerprint for a CRC

## Found by

The tester of the core.

## How it showed

A receiver had replaced its CRC, and saved its own cursor. Its state folder was restored from a backup of before the upgrade, and both ends
failed with `diverged` for good (`durable/backup-from-before-an-upgrade-diverges`).

## Cause

The state's kind of digest was applied to a cursor that the state had never seen.

## Fix

If such a cursor is small enough to be a fingerprint, and the sender's digest is one, the receiver converts its state.

## Cost

One CRC in 4,096 is that small, which [a later fix](small-crc-was-taken-for-a-fingerprint.md) allows for. If the sender's state is restored too, both
ends continue the fingerprint as a CRC. They agree with each other, but not with `extend_digest`.

## Test

`UpgradedDigest.ConvertedReceiverResumesOnAStateFromBeforeItsConversion`.

## Tried and failed

Going by the cursor's size alone was dropped, since one upgrade in 4,096 would then fail after a kill.
