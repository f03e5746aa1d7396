# A call that had succeeded was said not to have taken effect

## Found by

The tester of membership.

## How it showed

Survivors began calls that differed after a barrier that another rank had passed (`membership/call-that-succeeded-did-not-take-effect`).

## Cause

Any mismatch made the agreement count only what the survivors had finished.

## Fix

The failure names the collective that differs, and only that one and later ones are void.

## Cost

None.

## Test

`Shrink.CallsThatDifferTakeNoEffectButEarlierOnesMay`.

## Tried and failed

Nothing.
