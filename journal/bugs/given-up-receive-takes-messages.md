# A receive that was given up swallowed messages

## Found by

The tester of the connectors.

## How it showed

A loop that posted a new `irecv` after each timeout got 4 of 6 messages
(`torch/torch-timed-out-irecv-swallows-messages`). Python's groups did the same.

## Cause

A receive stayed posted after its wait had timed out and its handle was dropped.

## Fix

Dropping such a handle withdraws the receive. If it has taken a message that the program never saw, the group fails.

## Cost

None.

## Test

`test_a_receive_that_was_given_up_*` in tests/system/python/test_sharing.py and tests/system/torch/test_like_gloo.py.

## Tried and failed

Withdrawing at the timeout itself would reorder the messages of a program that polls several receives of one tag.
