# An old wrapper's delayed sum failed the first step after a change

## Found by

The tester of the clients.

## How it showed

With `delay_all_reduce_named_params`, the guide's recipe died of a `ValueError` after a shrink.

## Cause

DDP starts that sum from a hook on a parameter, which it never removes. The hook still named the old group.

## Fix

A new wrapper removes that hook too, along with the old reducer's. The tester of the fixes found the same with the compiler's `python_reducer`, whose hooks now go too.

## Cost

None.

## Test

`test_a_new_wrapper_removes_the_delayed_sum_of_the_old_one` and `test_a_new_wrapper_removes_the_hooks_of_the_old_python_reducer`.

## Tried and failed

Nothing.
