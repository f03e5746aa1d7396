# A later call overwrote a device's staged input

## Found by

A tester.

## How it showed

A gather of a column held what a later broadcast on another stream had written.

## Cause

A staged input counted as copied, though the copy had only been given to its stream.

## Fix

On a device it stays in the index of the memory in use.

## Test

`test_a_later_call_on_another_stream_does_not_overwrite_an_input`.
