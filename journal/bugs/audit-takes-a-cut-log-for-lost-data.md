# The audit took a log that was cut short for lost data

## Found by

The tester of the operator's tools.

## How it showed

A log that was copied only in part gave three broken promises.

## Cause

Nothing marked a log's end, and a torn last line was always passed over.

## Fix

A whole log ends with a `closed` line, which the audit requires unless the host was lost. In a folder of an earlier release
it refuses a torn last line, and cannot see a cut between lines.

## Cost

Release 0.2 cannot read the new logs.

## Test

`test_a_log_that_was_cut_short_is_refused` and `test_a_folder_of_release_0_2_gets_the_same_verdicts` in
tests/unit/audit/test_audit_command.py.

## Tried and failed

Nothing.
