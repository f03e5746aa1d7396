# Passing loss left small bursts crawling

## Found by

A tester of the control law.

## How it showed

After half a second of heavy loss, a lone job's bursts of 60 kB took 30 to 140 ms instead of 5, for about 200 iterations.

## Cause

The loss was taken for a policer. Only a span of 48 packets could raise its rate, and each burst began a new span. It was forgotten after 2 s of sending, of which such a burst earned 10 ms.
A low peak stayed for the same reason.

## Fix

`UnmetLimits` counts bursts, whatever their size. After three without loss the flow forgets a policer, and after three without a queue it starts again. See [the whole kind](../wearing-off.md).

## Test

`PassingFault.WearsOff/*` and `sharing/brief-loss-leaves-small-bursts-crawling`.
