# The report understated the hours saved in a day

## Found by

The tester of the operator's tools: `lab/report-understates-the-hours-saved-a-day`.

## How it showed

It gave 7.15 hours a day, where its own percentage implied at least 11.8.

## Cause

The saving leaves out warm-up and excused iterations, but was divided by the whole duration.

## Fix

Each job's rate of saving comes from the iterations that were compared, and counts for the part of the run in which the job is there.

## Cost

None.

## Test

`test_the_hours_a_day_do_not_depend_on_how_much_of_a_run_was_warm_up`, which failed before.

## Tried and failed

Nothing.
