# `central` invented a slowdown for a long scenario

## Found by

The tester of the operator's tools: `lab/central-invents-a-slowdown-in-a-long-scenario`.

## How it showed

Jobs with a slowdown of 1.0 for a minute had one of over 6 for a day.

## Cause

Any scenario got at most 200,000 steps, and a job ends at most one burst in a step.

## Fix

A step is at most a hundredth of the shortest iteration. A scenario that would need over 4 million is refused, with the longest duration that works.

## Cost

Long scenarios take up to 20 times as long, and those of over 40,000 iterations are refused. [`compare` leaves that figure out](compare-refused-a-long-scenario.md).

## Test

`CentralOrder.Refuses*` and the script.
