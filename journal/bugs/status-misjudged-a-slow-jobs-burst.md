# `status` misjudged a slow job's burst, and wrote a scenario that was refused

## Found by

The tester of the operator's tools: `status/status-misjudges-the-burst-of-a-slow-job` and `status/status-writes-a-scenario-that-is-refused`.

## How it showed

A job that sent 400 kB every 12 to 30 s was said to send from 204 to 600 kB. `check` refused the scenario of a job with a long Japanese name, or with the name `..`.

## Cause

The burst was the mean rate times the period, over a minute that held no whole number of periods. Names were cut at 40 characters, where a scenario counts bytes.

## Fix

Bytes are counted from the middle of one pause to that of another, and the parts of the job's time follow from that rate. Names are cut by bytes, and namesakes get a number.

## Cost

None is known.

## Test

`Traffic.ASlowJobsBurstIsRightAtEveryMoment` and `Traffic.ItsScenarioHasNames*`, which failed before, and the scripts.
