# An operation was done before its callback had run

## Found by

The tester of groups.

## How it showed

About 470 waits of 4,000 returned while the callback was still scaling the result.

## Cause

One flag said both that the outcome was known and that the operation was done, and it was set before the callbacks ran.

## Fix

An operation first ends, and is done only once its callbacks have run and been destroyed, and earlier collectives are done.
The thread that runs its callbacks sees it as done already.

## Cost

None without a callback.

## Test

`Callbacks.HaveRunBeforeTheOperationIsDone` in tests/unit/collective/callbacks_test.cpp.

## Tried and failed

Nothing.
