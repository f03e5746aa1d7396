# A burst that began exactly at its job's stop broke promise 2

## Found by

The tester of the operator's tools.

## How it showed

With no faults, `sim` said that a sender had finished although its burst never arrived, and exited 1 (`lab/burst-at-the-stop-breaks-promise-two`).

## Cause

The worker's timer for the stop fired first and logged `finished`. A burst was left out only after the stop, so it then began.

## Fix

No burst starts from the stop on, or once the worker is draining.

## Cost

None.

## Test

The script runs in CI, and failed before.

## Tried and failed

Nothing.
