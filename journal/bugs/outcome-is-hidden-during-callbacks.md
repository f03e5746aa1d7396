# A failed operation showed no error to a thread that its callback woke

## Found by

The tester of the groups' fixes. No release had it.

## How it showed

`error()` was empty and `source()` was -1 until the callback had returned.

## Cause

Both asked whether the operation was done, which now includes its callbacks.

## Fix

They ask whether it has ended.

## Cost

None.

## Test

`Callbacks.MayWakeAThreadThatReadsTheOutcome` in tests/unit/collective/callbacks_test.cpp.

## Tried and failed

Nothing.
