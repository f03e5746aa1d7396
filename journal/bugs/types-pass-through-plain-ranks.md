# Element types that differed, or did not divide, passed in the library

## Found by

The tester of groups.

## How it showed

A broadcast of float64 was read as int64 when the ranks between passed plain bytes. Blocks that cut an element were accepted.

## Cause

A rank compared its type only with its peers', and only reductions checked for whole elements.

## Fix

The closing barrier carries the first stated type to every rank. Any call that states a `DataType` must have whole elements
in each block.

## Cost

None.

## Test

`Mismatch.OfTypesShowsThroughRanksThatStateNone` and `Refusals.ChangeNothing` in tests/unit/collective/group_test.cpp.

## Tried and failed

Nothing.
