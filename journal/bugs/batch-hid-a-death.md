# A batch of messages hid a death

## Found by

The tester of PyTorch.

## How it showed

A batch that listed a busy rank before a dead one raised only once the busy one had sent (`torch/batch-of-messages-hides-a-death`).

## Cause

It waited for its messages in turn, and a failed message fails the group only once it is waited for.

## Fix

After 20 ms, each message of the batch fails the group as soon as it fails itself. A wait for several futures does the same.

## Cost

A switch of threads for each message of a slow batch.

## Test

`test_a_batch_reports_a_death_while_an_earlier_message_is_missing` in tests/system/torch/test_failures.py.

## Tried and failed

Nothing.
