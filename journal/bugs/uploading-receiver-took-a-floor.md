# A receiver's upload took its sender's floor

This is mostly mended. **A few bursts are still late.**

## Found by

The tester of the core.

## How it showed

On a buffer of 0.5 ms, a job whose receiver also uploads took 4 to 8 times its share in every burst. Release 0.4 took 1.1 to 1.3.

## Cause

[The fix for wide rings](wide-rings-rest-on-their-floors.md) lowers the floor by a flow's lead while its buffer overflows. The upload hardly moves, so the lead grew without limit.

## Fix

The floor falls to a fifth at most, and is whole again once the lead has reached a tenth while the laggard has kept under a quarter of the pace. On real sockets the median is then 1.2, and 2 to 4 of 35 bursts are late.

## Cost

Wide rings on a short buffer ran at 1.22 for 1.16, on ten simulated seeds and before the laggard's pace counted. With no cut of the floor they run at 1.51.

## Test

`Law.LeavesTheFloorToAFlowThatIsFarAheadOfAnUnrelatedBurst`. `sharing/upload-and-light-loss-take-a-jobs-floor` is still expected to fail.

## Tried and failed

A floor that never falls below 0.9 left the rings at 1.32. One that keeps 0.4 of itself, up to a lead of 0.08, left them at 1.41.

The first fix went by the lead alone, and so also gave the floor back to a flow whose own burst lagged. `SumsInTurn.TheSmallOne*` then had one burst at 1.004 times the bound.
That test's margin is thin in any case: on four further sets of 20 seeds, the law before this fix missed the bound by as little in two, and the first fix in none.
Without any return of the floor, 25 of the uploading job's 27 bursts were late on real sockets.
