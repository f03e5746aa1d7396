# A paused switch was taken for a busy machine

## Found by

The tester of the operator's tools.

## How it showed

A real run whose scenario pauses a switch was not trusted on an idle machine, and the suggested `--slow` never helped.

## Cause

What had waited through the scripted pause counted as the machine's lateness.

## Fix

Deliveries that were due while the scenario had a switch paused are not counted.

## Cost

During such a pause, only the workers' timers show a busy machine.

## Test

`tools/paused-switch-is-taken-for-a-busy-machine.py`.

## Tried and failed

Nothing.
