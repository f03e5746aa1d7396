# The audit passed a transport that hid an outage

## Found by

The tester of the operator's tools.

## How it showed

With the stalls removed from its logs, a run kept promise 2 through a one-way cut, a loss of 100%, and two events that
together left no path. So did a stream that flowed again in the middle of a cut.

## Cause

The check took one event at a time, skipped all but two-way outages, and looked at one instant. It also stopped at the last
entry of any log, so it missed a cut that was never repaired.

## Fix

The audit works out when each direction of each flow has no path, from all the events in force. Neither end may show as
flowing from 1.25 s into such a stretch until its end.

## Cost

None.

## Test

`HiddenOutage.*` and `Outages.*` in tests/unit/audit/evidence_test.cpp.

## Tried and failed

Nothing.
