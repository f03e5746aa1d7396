# The doctor exited 1 for a setting out of range

## Found by

The tester of the operator's tools.

## How it showed

`doctor/doctor-takes-a-wrong-option-for-a-failure`.

## Cause

The settings were checked as part of the measurement.

## Fix

They are checked with the command line.

## Cost

None.

## Test

`test_setting_out_of_range_is_a_usage_error` in `tests/system/hosts/test_doctor.py`. The script failed before.

## Tried and failed

Nothing.
