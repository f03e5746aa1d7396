# A callback's call ran on a destroyed group

## Found by

The tester of groups.

## How it showed

Destroying a group cancelled an operation, whose callback started the next one. The process got SIGSEGV, 5 times of 5.

## Cause

Posted calls held a plain pointer to the group, whose erasure had been posted before them.

## Fix

Posted calls share a `GroupState`, which says whether the group has closed, and end with `cancelled` if it has. The destructor
returns only once every operation of the group is done.

## Cost

The destructor waits for the group's callbacks.

## Test

`Callbacks.MayUseAGroupThatIsBeingDestroyed` in tests/unit/collective/callbacks_test.cpp.

## Tried and failed

Nothing.
