# Resuming a run ended a scenario's pause

## Found by

The tester of the operator's tools.

## How it showed

After Ctrl-Z and `fg` during a `pause` of a switch, data flowed in what the scenario calls an outage. Promise 2 was called broken, and `run`
exited 1.

## Cause

`fg` sends SIGCONT to the whole process group, and the launcher stopped a paused child only once.

## Fix

The kernel tells the launcher when a child continues, and the launcher stops it again if it is paused. That also covers a batch system that
resumes each process in turn. The moment in between falls within the suspension's lapse.

## Cost

None.

## Test

`audit.fg-ends-a-scenarios-pause`, which failed before.

## Tried and failed

Nothing.
