# The alerts joined jobs that share a name

## Found by

The tester of the operator's tools: `status/alert-blames-a-healthy-job-of-the-same-name`.

## How it showed

One hung job called `python` had every quiet rank of the others called hung.

## Cause

The rules joined on `training_job` alone.

## Fix

The label `run` holds the id of the job's first large group if the job is named after its program, and the host if it is named after a loopback address. The rules join on both.

## Cost

One more label. Jobs that are given the same name, or have neither a name nor a group, are still joined.

## Test

The script.
