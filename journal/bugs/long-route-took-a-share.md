# A long route took a short route's share

## Found by

The tester of timing.

## How it showed

Beside a job that crossed three more trunks, all empty, every burst took over twice its share
(`sharing/long-route-takes-a-short-routes-share`). Loaded chains of links broke the bound too.

## Cause

The path's factor of up to 6.5 multiplied the weight after the budget and the ceiling, also for traffic with no bursts.

## Fix

All but the power 0.65 of the number of trunks counts inside them. The floor takes the factor only as far as the flow
has been held back. The scenario went from 37 bursts over the bound to 1.

## Cost

Traffic with no bursts gets no allowance for a long path, as under `fair`.

## Test

`Law.GivesTrafficWithoutBurstsNoMoreOnALongerPath` and `BurstWeight.OfAJobThatNeverPausesIsRestrainedOnALongPathToo`.

## Tried and failed

At first the floor's factor grew only in proportion to the time lost. A job on three busy trunks then took 1.8 times its
share in every burst, which the tester of this change found. It now grows as the cube, and `Sampled` has that case.
With a power of 0.5 outside the budget, the long job of three-bottlenecks then missed its turn on one seed of six.
