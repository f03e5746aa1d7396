# Python accepted types that differ or do not divide

## Found by

The testers of groups and of the clients.

## How it showed

`all_to_all` cut elements in half, a broadcast of float64 was read as records, and `dtype="float16"` on float32 gave
nonsense (`groups/all-to-all-cuts-elements`, `groups/differing-element-types-pass`,
`bindings/python-dtype-overrides-the-buffers-type`).

## Cause

Buffers were split by bytes, only numbers stated a type, and a named type was never compared with the buffer's.

## Fix

A buffer is split by elements. Every format but plain bytes is stated. A name must fit the buffer.

## Cost

Record types must now be the same on all ranks, field names included.

## Test

The last four tests of tests/system/python/test_groups.py.

## Tried and failed

Nothing.
