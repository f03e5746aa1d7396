# What a wait's condition changed was acted on late

## Found by

The tester of the runtime, as a lead.

## How it showed

A message or callback that the condition of `Endpoint::wait_until` asked for waited for the endpoint's next timer, or for
ever if it had none.

## Cause

The condition runs after the poll that chooses the next wake-up.

## Fix

A change by a thread that already holds the transport makes a poll due within 0.5 ms.

## Cost

None.

## Test

`Callbacks.ComeOnTimeIfAWaitsConditionAsksForThem`.

## Tried and failed

Nothing.
