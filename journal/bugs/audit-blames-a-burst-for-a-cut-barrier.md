# The audit blamed a burst for a cut barrier

## Found by

The tester of the operator's tools.

## How it showed

Under ECMP, a cut of a link that only a job's barrier crosses gave "promise 3: BROKEN". The script is
`lab/audit-blames-a-burst-for-a-cut-barrier.py`.

## Cause

The audit looked for outages only on the paths of a job's flows. That is right where the barrier has its bypass, which is under fixed
routing in the simulator and the software fabric. ECMP and the kernel fabric have none.

## Fix

Without a bypass, the barrier's paths count like a flow's: the job is excused while events leave it none, and for 1 s after one fails.

## Cost

Such a job has more excused bursts. What is played has not changed.

## Test

`Outages.OfEveryPathOfTheBarrierExcuseTheJobWhileTheyLast` and `Outages.OfTheBarriersFixedRouteCountOnlyWithoutABypass`.

## Tried and failed

Nothing. A bypass under ECMP was not built, since the kernel fabric could not have it, and it would change simulated results.
