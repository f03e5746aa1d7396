# Averages lost the low bits of subnormals

## Found by

The tester of groups.

## How it showed

The average of equal subnormal values was another value in 476 cases of 800.

## Cause

Each operand was scaled down, and so rounded, before it was added.

## Fix

Operands are added as plain sums unless that overflows. A partial result still travels as a scaled sum, but one whose mean is
subnormal travels as that mean, in the payload of a NaN. Results in the normal range keep their bits.

## Cost

The kernel for float32 and float64 averages does about three times the arithmetic.

## Test

`ReduceKernel.AveragesKeepSubnormalsAndNeverOverflow` in tests/unit/collective/reduce_kernel_test.cpp.

## Tried and failed

Carrying the mean always was dropped on paper: it makes the average of 1, 0, 0 and -1 differ from zero.
