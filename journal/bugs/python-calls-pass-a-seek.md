# Python's waiting sends went on after a seek

## Found by

The tester of the clients.

## How it showed

40 records arrived as 54, and both ends finished (`bindings/aio-calls-in-line-pass-a-seek`).

## Cause

Only the first call in `aio`'s line saw the request. The others, and a blocking call between two slices, queued at the
new position.

## Fix

The sender counts its seeks. A `send`, `flush` or `finish` that began with another count raises `SeekRequestedError`.

## Cost

None.

## Test

`test_calls_that_began_before_a_seek_do_not_go_on_after_it` in tests/system/python/test_sharing.py.

## Tried and failed

Nothing.
