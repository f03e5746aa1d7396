# A reader that paused stopped the transfer

## Found by

The tester of the operator's tools.

## How it showed

Once the pipe for the `acked` lines was full, both ends timed out: `transfer/unread-output-stops-the-transfer`.

## Cause

Counts, the progress bar and warnings were printed on the event loop's thread.

## Fix

`Printer` prints them from its own thread, and keeps only the latest count.

## Cost

One thread. Some counts are skipped while the reader pauses.

## Test

`transfer.unread-output-stops-the-transfer`, which failed before.

## Tried and failed

Nothing.
