# A source of -1 meant any source in Python and PyTorch

## Found by

A tester of the clients, as a lead.

## How it showed

A pipeline's first rank that received from `rank - 1` took any rank's message with that tag, or waited for the timeout. Every other number
that is no rank was refused.

## Cause

The bindings passed the number on, and -1 is `Group::kAnySource` in C++. In Python and PyTorch the way to ask for that is `None`.

## Fix

Both refuse it. C keeps it, since `TAKETURNS_ANY_SOURCE` is that number.

## Cost

None.

## Test

`test_unusable_arguments_are_refused_and_the_group_lives_on` in tests/system/python/test_groups.py, and `test_odd_tensors` in tests/system/torch/test_usage.py.
