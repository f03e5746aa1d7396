# Lightning worked differently under any name but Gloo's

## Found by

The tester who did a user's work. The tester of the clients found the second.

## How it showed

Reducing a flag raised (`torch/lightning-cannot-reduce-a-flag`), and so did training after validation
(`torch/lightning-validation-poisons-a-cache`).

## Cause

Lightning asks other backends for `AVG`, and validates in inference mode with them.

## Fix

The average of `bool` is a logical or. Lightning's loops are told Gloo's name when they ask for the backend.

## Cost

None.

## Test

`test_the_average_of_flags_is_true_if_any_is` in tests/system/torch/test_like_gloo.py, and the second script.

## Tried and failed

Nothing.
