# A suspended job failed when it was resumed

## Found by

The tester of everyday use.

## How it showed

A job whose hosts were stopped 1.5 s apart, for longer than the silence, failed at the moment of resuming.

## Cause

Groups measured silences and timeouts by a clock that runs while the process is frozen.

## Fix

They go by `Transport::awake()`, as streams do.

## Cost

None.

## Test

`HealthyJobs.SurviveASuspensionThatReachesOneRankFirst` in tests/sim/groups/delivery_test.cpp.

## Tried and failed

Nothing.
