# Untyped calls went with any type

## Found by

A review of the known limits.

## How it showed

A call that only moved bytes and stated no type met a typed one with no error, so a rank could read floats as integers.

## Cause

Plain bytes were meant to match anything.

## Fix

Types must be equal. That holds from neighbour to neighbour, so a barrier's tokens no longer carry a type.

## Cost

A rank in C can meet one in Python only if that passes plain bytes.

## Test

`Mismatch.OfTypesThatAreOnlyMoved`.
