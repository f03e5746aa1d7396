# A device ran out of memory after its call

## Found by

A tester.

## How it showed

The wait raised `OutOfMemoryError`, so the program repeated a call that had taken effect. The average of two tens was 505.

## Cause

The quotient of an average of integers was allocated at the end.

## Fix

It is divided in place. Any other error of writing back aborts the group, and is a `DistBackendError`.

## Test

`test_a_call_runs_out_of_memory_only_before_it_has_begun`.
