# Calls on two columns of a matrix blocked each other

## Found by

The tester who did a user's work.

## How it showed

A job deadlocked until its timeout (`torch/async-calls-on-two-columns-block`).

## Cause

A tensor was taken to cover everything from its first byte to its last.

## Fix

Two views are also apart if they cover different residues modulo one of their strides.

## Cost

None.

## Test

`test_only_views_that_share_memory_wait_for_each_other` in tests/system/torch/test_like_gloo.py.

## Tried and failed

Nothing.
