# The audit passed acknowledgements that came 40 ms early

## Found by

The tester of the operator's tools.

## How it showed

A simulation whose acknowledgements were moved 40 ms ahead kept promise 1.

## Cause

The 50 ms allowed for two hosts' clocks applied to every run.

## Fix

One clock gets no allowance, and two get the sum of their hosts' `clock_error_seconds`. That figure now includes the error of
the drift's estimate.

## Cost

None.

## Test

`TwoHosts.OneClockExcusesNoEarlyAcknowledgement` and `TwoHosts.TwoClocksExcuseOnlyTheirError` in
tests/unit/audit/evidence_test.cpp.

## Tried and failed

Nothing.
