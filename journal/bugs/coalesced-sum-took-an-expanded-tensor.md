# A coalesced sum took an expanded tensor

## Found by

A tester's reading.

## How it showed

It was not refused before the call, as a single one is.

## Cause

The packing of several tensors skipped that check.

## Fix

Both use one check.

## Test

`test_odd_tensors`.
