# A sender that changed its kind of digest forgot what was acknowledged

## Found by

Reading the code.

## How it showed

In the simulator, a receiver converted its CRC, and then lost its disk while the sender was still repeating its messages. The sender
delivered them again, where it should have failed with `history_lost`.

## Cause

On meeting another kind of digest, the sender dropped its saved cursor at once, and had a new one only after it had caught up.

## Fix

It keeps the old cursor's count of bytes, also on disk, until the new one has passed it. A receiver with fewer has lost data.

## Cost

Up to 9 bytes of the state file. Until the sender has caught up, only the receiver's digest checks the bytes. So if that receiver is itself
behind and is repaired, the rest is checked only by the sender's own comparison with its cursor at the opening.

## Test

`UpgradedDigest.SenderThatChangesItsKindOfDigestStillDetectsALoss`.

## Tried and failed

Nothing.
