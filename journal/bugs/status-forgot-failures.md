# `status` forgot failures in three more ways

## Found by

The tester of the operator's tools: `status/status-forgets-a-death-during-a-checkpoint`, `status/status-says-that-a-failed-pipeline-ended` and `status/later-transfer-hides-a-failed-job`. Reading the first one's code showed that a closed group passed for work.

## How it showed

Jobs in which every rank had exited 1 showed as `ended`.

## Cause

A late rank's own failing call counted as a sign that the job had gone on. A send or receive that failed without having been waited for was not recorded. Any later process with the job's name replaced it.
A closed group kept the age that its last success had at the closing, so its process seemed to work for ever.

## Fix

Only a success shows that a job has gone on. A message's failure counts if its peer has died, and so does an exit code other than 0. A job is replaced only by one of its own kind, and on its own first host unless its name is unique. Closed groups age.

## Cost

A posted receive that fails unwaited because its peer has *left* shows only by the exit code, since spare receives end so.

## Test

`Recorded/Waits.ALate*`, `ClosedGroup.*` and the scripts.
