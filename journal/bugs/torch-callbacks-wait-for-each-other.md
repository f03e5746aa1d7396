# Callbacks that waited for each other hung with no deadline

## Found by

A tester, as a lead.

## How it showed

Two futures' callbacks each waited for the other's work, or for the future that `then` had returned. The rank hung for ever.

## Cause

Both collectives had ended, so no timeout ran. A wait for callbacks had none of its own.

## Fix

A callback waits for another for the group's timeout at most. Then it raises, and the group fails.

## Cost

A callback that rightly waits that long for a slow one fails too. Waits outside callbacks, and for a program's own futures, have no limit.

## Test

`test_callbacks_that_wait_for_each_other_fail_at_the_timeout` in tests/torch/test_callbacks.py.

## Tried and failed

Nothing.
