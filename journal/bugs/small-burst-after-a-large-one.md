# A small burst after a large one starved

## Found by

The tester of timing.

## How it showed

Half of the undeclared small bursts took 1.7 to 3 times their share (`sharing/small-burst-after-a-large-one-starves`).

## Cause

Lateness was counted in solo times of the expected size.

## Fix

The bytes that a job queues after computing have a floor of their own, until it queues more. The scenario went from 11
bursts over the bound to none.

## Cost

None was seen. [The bound](../bound.md) has the figures of these fixes together.

## Test

`Law.FindsABurstOverdueThatIsFarSmallerThanWasExpected`, and that scenario in `Sampled`.

## Tried and failed

Nothing.
