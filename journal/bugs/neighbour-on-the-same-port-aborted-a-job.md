# A neighbour on the same port aborted a running job

## Found by

A tester on a shared cluster's recipe.

## How it showed

A rank of a second job, with another key, reached the first job's store. The first job aborted itself.

## Cause

A claim counted before any key had been compared.

## Fix

The store's keys for claims and contests derive from the user's key, so a process without it contests nothing. It waits for a new meeting until its timeout, as a restarted job with a new key must.
Two jobs with one key and one port still abort each other, since that looks like a second process for a rank.

## Test

`test_only_a_process_with_the_jobs_key_contests_a_rank` and `torch/neighbour-on-the-same-port-aborts-a-running-job`.
