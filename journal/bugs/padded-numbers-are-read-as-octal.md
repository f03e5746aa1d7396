# A number with a leading zero was read as octal

## Found by

The tester of the operator's tools.

## How it showed

`--host-index 010` meant host 8, and `08` was refused.

## Cause

CLI11 guesses a number's base, and only `--seed` had a parser of its own.

## Fix

One transform, `decimal()`, serves the options that take a whole number.

## Cost

Hexadecimal values are refused.

## Test

`test_other_numbers_with_leading_zeros_are_decimal` in tests/system/cli/test_command_line.py.

## Tried and failed

Nothing.
