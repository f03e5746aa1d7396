# Callbacks that waited for each other hung with no deadline

## Found by

A tester, as a lead.

## How it showed

Two futures' callbacks each waited for the other's work, or for the future that `then` had returned. The rank hung for ever.

## Cause

Both collectives had ended, so no timeout ran. A wait for callbacks had none of its own.

## Fix

A callback that has waited for another for the group's timeout raises, if that one waits for it in turn, through any others.

## Cost

Waits outside callbacks, and for a program's own futures, have no limit.

## Test

`test_callbacks_that_wait_for_each_other_fail_at_the_timeout` and `test_a_callback_may_wait_for_a_slow_one_beyond_the_timeout`
in tests/system/torch, and `test_a_callback_that_does_not_return_hides_no_cycle_among_others`.

## Tried and failed

A plain deadline failed healthy jobs whose callback waited for a slow upload
(`torch/torch-callback-that-awaits-a-slow-one-fails-the-group`).
