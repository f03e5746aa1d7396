# A lazy clone was read from its source

## Found by

The tester of the clients.

## How it showed

Ranks gathered values that were written to the source after the call (`torch/lazy-clone-sends-its-sources-later-values`).

## Cause

The call kept a pointer to the shared memory. A later call that wrote the clone gave it new memory.

## Fix

A tensor that shares its memory in this way is copied at the call.

## Cost

That copy.

## Test

`test_a_lazy_clone_is_sent_as_it_was` in tests/system/torch/test_like_gloo.py.

## Tried and failed

Nothing.
