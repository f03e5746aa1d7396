# A handler under uvloop saw half a sum

## Found by

A reading of uvloop's source.

## How it showed

The handler watched a tensor go from none to all of it summed.

## Cause

Only the standard loop's private method was patched.

## Fix

loop_signals.py wraps `add_signal_handler` of every other class of loop, also of later ones. uvloop's earlier handlers are found through the garbage collector, and added again. Trio and gevent run handlers as ordinary tasks, which are not held.

## Test

`test_an_event_loops_handler_waits_for_a_sum*`, and `torch/handler-under-uvloop-sees-half-a-sum`.
