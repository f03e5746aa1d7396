# An array of `uint8` passed for any type

## Found by

The tester of the collectives.

## How it showed

A broadcast of -1 as `int8` arrived as 255, with no error (`bindings/python-takes-uint8-for-any-type`). The guide's name `boolean` was
refused.

## Cause

Untyped memory has the same buffer format.

## Fix

That format counts as `uint8` if the buffer's owner has an element type, and it is that one.

## Cost

A program that used such an array as raw bytes beside another type must cast it.

## Test

`test_an_array_of_uint8_has_a_type` in tests/system/python/test_groups.py.

## Tried and failed

Nothing.
