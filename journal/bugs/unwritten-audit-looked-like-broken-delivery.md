# An audit that could not be written looked like a broken promise

## Found by

The tester of the operator's tools.

## How it showed

`audit` into a full disk exited 1, which says that delivery is broken.

## Cause

The output was flushed only after the verdict's code had been chosen, by the handler that all commands share.

## Fix

`audit` flushes first, and exits 3 with the cause.

## Cost

None.

## Test

`test_a_verdict_that_cannot_be_written_exits_3`, which failed before.

## Tried and failed

Nothing.
