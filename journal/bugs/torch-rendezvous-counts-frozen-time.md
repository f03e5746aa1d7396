# A suspended job's join timed out

## Found by

The tester who did a user's work.

## How it showed

By reading, beside `torch/suspended-job-fails-at-resume`.

## Cause

The deadline was a time on the monotonic clock.

## Fix

The join adds up its waits, and counts no gap as more than a second.

## Cost

None.

## Test

`test_frozen_time_does_not_count_toward_the_timeout` in tests/system/torch/test_joining.py.

## Tried and failed

Nothing.
