# A receive that was polled, or had a callback, never timed out

## Found by

The tester of groups. It was known from the documents' limits.

## How it showed

A receive that was followed by `on_done` had not ended after four times its timeout.

## Cause

Only time inside `wait` counted toward the timeout.

## Fix

`AttentionMeter` also counts all the time from `on_done`, and the time between close polls while no other operation of the process
ends.

## Cost

A program that polls a spare receive four times a second for a whole timeout, and ends no other operation meanwhile, now fails.

## Test

`Callbacks.OrPollsCountAsWaitingForAMessage` and `Callbacks.APollBetweenStepsIsNoWait` in tests/unit/collective/callbacks_test.cpp.

## Tried and failed

Counting from the first poll was dropped on paper: it fails a job that looks for a stop message after each step.
