# The end never came with a window of zero

## Found by

The tester of streams.

## How it showed

`receive` and `finish` blocked for ever (`streams/end-never-comes-with-window-zero`).

## Cause

The empty end needed credit for bytes, and the error for a receiver without room was switched off by the first buffer
ever posted.

## Fix

The end needs no such credit, and the error applies whenever no buffer is posted.

## Cost

None.

## Test

`StreamUse.TheEndNeedsNoWindow`.

## Tried and failed

Nothing.
