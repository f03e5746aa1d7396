# Gathered columns came out as rows in PyTorch

## Found by

The tester of the clients.

## How it showed

`all_gather_into_tensor` of one column from each rank gave the transposed matrix if that was square, and `reduce_scatter_tensor` took rows for
columns (`torch/torch-gathered-columns-are-transposed`). Gloo refuses both calls.

## Cause

The check of shapes ignores dimensions of one, so it took n blocks of the shape (n, 1) in a whole of (n, n) for stacked vectors.

## Fix

A whole that has exactly the shape of the blocks joined along a later dimension is refused, unless all earlier dimensions are one.

## Cost

None.

## Test

`test_columns_are_not_taken_for_the_rows_of_a_square` in tests/system/torch/test_usage.py.
