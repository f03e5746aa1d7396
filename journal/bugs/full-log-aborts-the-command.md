# A full or closed standard error aborted the program

## Found by

The tester of the operator's tools.

## How it showed

`send`, `recv`, `doctor` and `audit` died of SIGABRT: `transfer/full-log-aborts-the-command`.

## Cause

`fmt::print` throws when a write fails, also inside the last handler.

## Fix

All diagnostics of the program and the lab go through `print_diagnostic`, which never throws.

## Cost

None.

## Test

`transfer.full-log-aborts-the-command`, which failed before.

## Tried and failed

Nothing.
