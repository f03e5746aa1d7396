# The two-class plugin crashed once a parent communicator was destroyed

## Found by

The tester of the NCCL plugins.

## How it showed

A segmentation fault in the first `listen` of a child that shared its parent's resources.

## Cause

NCCL 2.28.3 goes on passing the parent's context after it has finalized it, and that was a pointer to a deleted object.

## Fix

A context is a number. One that is used after its end is opened again, for as long as the process has a communicator. Listeners are looked up too, so one that went with its context is refused.

## Cost

About a hundred bytes for each destroyed communicator, until the last one goes.

## Test

`ClassTable.ServesAChildThatPassesItsParentsFinalizedContext`, and `nccl/two-classes-crash-once-a-parent-is-destroyed`.

## Tried and failed

Keeping a context only while it has connections was rejected on paper. NCCL connects lazily, so a parent may have none.
