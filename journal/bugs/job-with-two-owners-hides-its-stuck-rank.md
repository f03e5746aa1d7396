# A job whose files had two owners hid its stuck rank

## Found by

The tester of plans and status files.

## How it showed

`status/job-with-two-owners-hides-its-stuck-rank`: the job showed as hung, with nobody to blame. Release 0.4 named the rank.

## Cause

[Users' files are kept apart](another-users-file-hides-a-job.md), and only a rank with a file could be blamed.

## Fix

If no rank with a file is to blame and just one member has none, `status` names that one. Its number, its address and whether it answers
come from the job's own files.

## Cost

The job still shows as two. With several absent ranks, the finding is still `stalled`.

## Test

That script, and the tests of absent ranks in `tests/unit/status/foreign_files_test.cpp`.

## Tried and failed

Nothing. Joining another user's file if the job names its endpoint was not taken, since anybody could forge the file of a rank that writes
elsewhere.
