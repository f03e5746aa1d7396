# A list of all objects kept the backend from seeing the exit

## Found by

The tester of the PyTorch fixes.

## How it showed

A daemon thread aborted the process, and the exit waited for no collective (`torch/list-of-objects-skips-the-exit`).

## Cause

The backend learns of the exit when `atexit` frees an object. A result of `gc.get_objects()` kept that alive.

## Fix

The object is native, so the collector does not list it. It is the handler itself, since a tuple of arguments would be listed.

## Cost

None.

## Test

`test_a_list_of_all_objects_does_not_put_the_exit_off`.

## Tried and failed

Nothing.
