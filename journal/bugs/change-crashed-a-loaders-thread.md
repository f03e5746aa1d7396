# A change of the group crashed a thread that was building a tuple

## Found by

The tester of the clients.

## How it showed

After a shrink, a thread that read from a `StackDataset` died of a `SystemError` (`torch/change-crashes-a-loaders-thread`). Release 0.4 did not have it.

## Cause

The backend looked for old wrappers and caches in `gc.get_objects()`. That list also holds unfinished tuples, which Python can resize only while nothing else refers to them.

## Fix

It asks only for the objects that refer to the class, or to a subclass.

## Cost

None.

## Test

`test_a_change_leaves_other_threads_unfinished_tuples_alone`.

## Tried and failed

Nothing.
