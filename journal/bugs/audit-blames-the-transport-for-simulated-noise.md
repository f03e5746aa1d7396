# The audit blamed the transport for a simulation's noise

## Found by

A tester, as a lead: `longest_absence = "1s"` made `sim` exit 1.

## How it showed

The audit called promise 2 broken because a worker that was not running showed no stall. With absences of 100 ms, late timers or jitter, it called
promise 3 broken for bursts that no transport could have ended in time. On a long route it called a job "slow to recover" whose burst had
begun long before the outage.

## Cause

It doubted a real run on a busy machine, but knew nothing of the simulator's model of one. The check of recovery assumed that the burst would have kept
its bound without the outage, even where that bound was out of reach.

## Fix

The longest hold-up that the noise can cause counts among a route's costs. Above the 250 ms that the audit allows for a stall to show, it puts the
run in doubt. A burst whose bound is out of reach has its recovery timed from its outage.

## Cost

A real miss under such noise is only a note. The 6 ms of a busy host matter only to bursts shorter than 12 ms.

## Test

`HostNoise.ThatNoTransportCouldBear*`, which failed before, and `HostNoise.OfABusyHostExcusesNothing`. `RandomOutages` used to allow two kinds of
record fault, and now allows none. It had none on 3,600 seeds.

## Tried and failed

At first the noise also excused real runs, which do not play it. The tester of this change showed that
(`lab/audit-excuses-a-real-run-for-simulated-noise`, and `test_noise_excuses_nothing_in_a_run_that_did_not_play_it`). It also found
that a delay which began only with the outage excused a burst that was already stuck (`PathDelay.ThatBeginsLater*`).
