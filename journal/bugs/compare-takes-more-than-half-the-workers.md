# `compare` let more than half the workers adopt first

## Found by

The tester of the operator's tools.

## How it showed

With jobs of 4, 4 and 2 workers, 8 of 10 adopted first.

## Cause

The loop stopped only after it had reached half.

## Fix

It skips each job that would pass half.

## Cost

None.

## Test

`test_compare_lets_no_more_than_half_the_workers_adopt_first` in tests/system/cli/test_command_line.py.

## Tried and failed

Nothing.
