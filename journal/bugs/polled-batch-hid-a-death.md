# Polling a batch of messages hid a death

## Found by

The tester of the clients.

## How it showed

No rank was ever told (`torch/polled-batch-hides-a-death`).

## Cause

The batch was not complete while any message was pending, and only a wait let a failed message fail the group.

## Fix

A poll that finds a failed message beside pending ones fails the group, which ends those.

## Cost

None.

## Test

`test_polling_a_batch_shows_a_death_behind_a_pending_message`.

## Tried and failed

Nothing.
