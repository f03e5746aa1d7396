# `recv` needed two calls that were said to be optional

## Found by

A tester.

## How it showed

Without `ftruncate` or `fremovexattr`, the whole file arrived and both ends then failed, in every run.

## Cause

The claim was dropped by shortening its file, and the mark by removing its attribute.

## Fix

The claim is overwritten with zeros, and so is a mark that cannot be removed.

## Test

`transfer/recv-needs-two-optional-calls`.

## Cost

None.
