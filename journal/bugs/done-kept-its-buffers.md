# An operation that was done kept its buffers

## Found by

The tester of the collectives.

## How it showed

A `bytearray` could not be resized after `done` had turned true (`bindings/python-keeps-a-buffer-that-is-done`).

## Cause

Only `wait` gave the buffers back.

## Fix

`done` does so too.

## Cost

None.

## Test

`test_a_buffer_is_free_once_its_operation_is_seen_to_be_done` in tests/system/python/test_groups.py.

## Tried and failed

Nothing.
