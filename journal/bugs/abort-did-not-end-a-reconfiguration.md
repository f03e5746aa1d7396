# An abort did not end a reconfiguration

## Found by

A tester of the PyTorch backend.

## How it showed

A replica waited in `reconfigure` for one that never came. An abort from another thread did nothing until the timeout.

## Cause

It reached only the old group, through a pointer that `reconfigure` replaces without a lock.

## Fix

The backend keeps the joining group under a mutex, and aborts both. A count catches an abort that comes while that group is being opened.

## Test

`test_an_abort_ends_a_reconfiguration` and `torch/abort-does-not-end-a-reconfigure`.
