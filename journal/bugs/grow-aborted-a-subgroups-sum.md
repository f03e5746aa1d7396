# `grow` aborted a subgroup's running sum

## Found by

The tester of PyTorch.

## How it showed

With no fault, the sum raised and its tensor was partly summed (`torch/grow-aborts-a-subgroups-running-sum`).
Messages under way and the collectives of pending callbacks were cut off too, also in the default group.

## Cause

The backend aborted all other groups after the change, and a rank's vote waited only for collectives.

## Fix

A rank runs its due callbacks before it asks, votes once its matched messages have arrived, and leaves each subgroup once that is idle.

## Cost

A change lasts as long as the calls before it.

## Test

`LastCall.LetsPostedMessagesArrive`, and `test_a_change_without_a_failure_lets_calls_and_callbacks_finish`.

## Tried and failed

Nothing.
