# The portable wheel's waits followed the wall clock

## Found by

The tester of the operator's tools.

## How it showed

After its clock was set back by an hour, a rank wrote no status file, and was reported as frozen (`bindings/portable-wheel-waits-by-the-wall-clock`).

## Cause

glibc 2.28 lacks `pthread_cond_clockwait`, so libstdc++ turns each timed wait of a `std::condition_variable` into one on the wall clock.

## Fix

`SteadyCondition` is bound to `CLOCK_MONOTONIC`, and replaces it.

## Cost

None.

## Test

`SteadyCondition.*`. `test_layout.py` refuses the standard type in the library and the bindings.
