# Witnesses took all descriptors

## Found by

The tester of the core. No release had it.

## How it showed

A server that made and closed a group with each of 600 workers ran out of descriptors.

## Cause

A connection lasted as long as both processes, since closing it would have looked like a death.

## Fix

When a group is made and the connections take an eighth of the descriptors, those that no open group needs are reset. A reset is no end.

## Cost

None.

## Test

`Witness.MakesRoomWithoutSeemingToEnd` in tests/unit/runtime/witness_test.cpp, and
tests/reproducers/groups/witnesses-take-all-descriptors.sh.

## Tried and failed

Nothing.
