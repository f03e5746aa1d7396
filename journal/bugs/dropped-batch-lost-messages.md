# A batch that was given up lost messages

## Found by

The tester of the clients.

## How it showed

Messages whose sends had succeeded vanished after a batch had timed out, or had been refused (`torch/timed-out-batch-swallows-messages`,
`torch/refused-batch-swallows-a-message`).

## Cause

Only a batch's unfinished receives counted as given up. A refused batch left its earlier messages posted, with no `Work`.

## Fix

After a timeout all its receives count, so dropping one that has taken a message fails the group. All tensors are checked before the first
is posted, and any later error fails the group.

## Cost

Each tensor is checked twice.

## Test

`test_a_batch_that_is_given_up_takes_no_message_or_fails_the_group` in tests/system/torch/test_like_gloo.py.

## Tried and failed

Nothing.
