# A paused switch was taken for a busy machine

## Found by

The tester of the operator's tools.

## How it showed

A real run whose scenario pauses a switch was not trusted on an idle machine, and the suggested `--slow` never helped.

## Cause

What had waited through the scripted pause counted as the machine's lateness.

## Fix

Deliveries that were due while the scenario had a switch paused, and that leave as the pause ends, are not counted. Nor are those of the next fifth of its length, in which the backlog clears.

## Cost

A stall of the machine at the end of such a pause or just after it shows only in the workers' timers.

## Test

`lab/paused-switch-is-taken-for-a-busy-machine.py` and `lab/paused-spare-switch-hides-a-busy-machine.py`.

## Tried and failed

Leaving out all that was due during a pause hid a busy machine, and missed what waited behind the backlog (`lab/paused-switch-of-several-jobs-is-taken-for-a-busy-machine.py`). Two testers showed these.
Counting from when the last delivery of the pause had left was not enough, since a backlog that is read late gets times after the pause.
