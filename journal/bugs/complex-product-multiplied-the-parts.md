# A product of complex numbers multiplied their parts in Python

## Found by

The tester of the clients.

## How it showed

`all_reduce` of `complex64` by `"product"` with `dtype="float32"` gave 1+4j for the square of 1+2j
(`bindings/python-complex-product-multiplies-the-parts`).

## Cause

A complex buffer could be read as real numbers for any reduction, though that is right only for sums and averages.

## Fix

The others are refused, as in PyTorch.

## Cost

None.

## Test

`test_unusable_arguments_are_refused_and_the_group_lives_on` in tests/system/python/test_groups.py.
