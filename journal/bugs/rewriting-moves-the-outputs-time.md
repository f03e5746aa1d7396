# Confirming an output failed its onward transfer

## Found by

The tester of the fixes to file transfers.

## How it showed

`transfer/rewritten-output-fails-its-onward-send`: a `send` failed with `diverged`, although no byte of its source had changed.

## Cause

A `recv` with a new state folder writes equal bytes again. That moved the file's time, which `send` watches.

## Fix

`recv` sets the time back after each write of equal bytes. `send` gives a moved time 1 s to come back. Its last reading of the whole file is
unchanged, and does not rely on that time.

## Cost

A real change that keeps the size is reported 1 s later. The onward `send` still fails if one write takes over 1 s, if the writes go on
throughout its last check, or if `recv` does not own the file.

## Test

That script, and `test_equal_bytes_leave_the_outputs_time_alone`.

## Tried and failed

Nothing.
