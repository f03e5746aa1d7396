# A store without `check()` could not be used

## Found by

A tester, as a lead.

## How it showed

With a Python subclass of `Store` that has only `set`, `get`, `add` and `wait`, `init_process_group` raised "Tried to call pure virtual function".
Gloo joins through it.

## Cause

The rendezvous polls with `check()`, so that it can notice restarts and deaths meanwhile.

## Fix

On such a store, each key that is set also gets a counter, which `add(key, 0)` reads without waiting.

## Cost

One more request for each key, on those stores. Either all ranks' stores have `check()`, or none.

## Test

`test_a_store_needs_no_check_method` in tests/system/torch/test_joining.py.

## Tried and failed

Nothing.
