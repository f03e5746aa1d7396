# An average of integers in PyTorch hid calls that differed

## Found by

The tester of the clients.

## How it showed

One rank averaged `int16` and another `int32`, and the first got -15535 with no error. An average also went with a sum of `int64`, and one `int64`
with two `int32` (`torch/torch-integer-average-hides-differing-calls`).

## Cause

Every such average [travels as a sum of `int64`](torch-cannot-average-integers.md), and the ranks compared only that.

## Fix

An empty broadcast, whose element type is "average of int32" or the like, goes before the sum. It must go first, or a rank that asked for a plain sum
would finish it. The root and the blocks are checked before it. At first they were not, and a refused average left the broadcast behind
(`torch/torch-refused-integer-average-fails-the-group`).

## Cost

One more small collective for each average of integers. An error about such a call may name that broadcast.

## Test

`test_an_average_of_integers_goes_with_no_other_call` in tests/system/torch/test_usage.py.
