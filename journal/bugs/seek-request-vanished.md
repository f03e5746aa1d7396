# A seek request vanished before it was read

## Found by

The tester of the core, as a lead from reading the code.

## How it showed

A call reported that a seek was requested, and the stream failed before the program read the position. C then gave "no seek has been requested"
in place of the failure, Python gave `None`, and C++ an empty optional.

## Cause

A failure drops the request, and an `Endpoint`'s stream can fail between two calls.

## Fix

A `Sender` keeps a request that it has reported. `seek()` then throws the stream's error.

## Cost

None.

## Test

`StreamHandles.KeepAReportedSeekRequestThroughAFailure`.

## Tried and failed

Throwing from `seek_request()` was dropped, since programs poll it beside the status.
