# A flow that always lost was never overdue

## Found by

The tester of timing.

## How it showed

Its bursts grew longer from one iteration to the next. In the scenario of
`sharing/long-round-trip-starves-the-job-that-pauses`, 26 were over the bound.

## Cause

A burst's age was measured by the recent rate, which decays toward the share that the flow gets.

## Fix

It is measured by the best rate, divided among the endpoint's busy flows. That scenario now has 3 bursts over the bound,
by under 3%. Its other cause is open.

## Cost

None was seen. [The bound](../bound.md) has the figures of these fixes together.

## Test

`Law.FindsABurstOverdueThoughAllItsBurstsHaveLost`.

## Tried and failed

Giving the guard that rate too made it probe more often in a crowd. Using it only for the floor, with the age capped at
3, left 16 bursts of that scenario over the bound.
