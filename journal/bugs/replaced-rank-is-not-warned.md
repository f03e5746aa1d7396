# A rank that only seemed dead made a second generation

## Found by

The tester of membership.

## How it showed

A frozen rank was started again elsewhere. The others shrank and ended, and the first process woke and went on alone (`membership/replaced-rank-makes-a-second-generation`).

## Cause

A voter warned no rank that it took for dead, but that was a guess. The live rank then saw connections end with no warning.

## Fix

Every rank that neither votes nor has left is warned.

## Cost

None.

## Test

`Shrink.NorDoesOneThatWasReplacedWhileItWasFrozen`. False deaths are now ordinary faults of `AgreementSearch`, which finds the old rule when it is planted. `AgreementStates` enumerates three ranks.

## Tried and failed

Nothing.
