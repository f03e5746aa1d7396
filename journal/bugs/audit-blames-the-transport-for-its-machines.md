# The audit blamed the transport for a stopped run or a busy machine

## Found by

The tester of the operator's tools.

## How it showed

After SIGTERM the audit reported bursts that failed without cause, and time with no bursts. It never said that a run was
stopped or not trusted.

## Cause

It took the scenario's duration for the run's, and did not read `host.json`.

## Fix

A stopped run is judged up to its stop. A busy machine, a failed disk or an unlisted loss of a host is named, and makes
promise 4 and a broken promise 3 `untested`.

## Cost

None.

## Test

`test_a_stopped_run_is_judged_up_to_its_stop` in tests/system/launch/test_run_command.py, and `TwoHosts.*` in
tests/unit/audit/evidence_test.cpp.

## Tried and failed

Nothing.
