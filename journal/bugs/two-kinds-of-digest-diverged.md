# Ends with different kinds of digest diverged although no byte differed

## Found by

The tester of the tools.

## How it showed

A sender lost its state after the upgrade, and served a new receiver. Toward a receiver from the earlier release it then
failed with `diverged` on every run (`transfer/second-receiver-of-an-upgraded-file-diverges`).

## Cause

A sender took its receiver's kind of digest only if it had saved no bytes of its own.

## Fix

It takes that kind in either direction, and forgets its saved places, which belong to another history. It then digests its queue
again, or asks its application to seek.

## Cost

A sender that cannot seek, and resumes in the middle, still fails: nothing can be compared. Its error says to open it at the
start, and its state is left alone.

## Test

`UpgradedDigest.SenderServesReceiversOfBothKindsInTurn` and `UpgradedDigest.SenderThatCannotSeekIsToldToStartOver`.

## Tried and failed

Nothing.
