# The new guard misses more after a route has grown, and in first bursts beside Reno

## Found by

CI. The [changes to the guard](chain-drains-out-of-step.md) had passed on an earlier commit. Later ones shifted the simulated timing.

## How it showed

A job whose route had grown by 0.8 ms beside a busy neighbour had 28 of 890 bursts late on five seeds, against a limit of 3%. On 40 seeds it is
123 of 7,123, and it was 21 before those changes. Four jobs beside Reno on 4 ms had two late first bursts in 823, where the limit allows one. On 100
seeds they have two in 4,143, so that may be chance. On real processes, `sharing/route-change-beside-a-neighbour-starves` passed in none of three
runs on a busy machine, against one.

## Cause

There were two: [a queue that was taken for a detour](queue-was-taken-for-a-detour.md), and
[a deep fall that lowered a bid](deep-fall-lowered-a-bid-beside-tcp.md).

## Fix

Those pages have the fixes and their costs.

## Test

Both checks were expected to fail for a while. They hold again at their old limits and seeds, and the first has a stricter limit now.

## Tried and failed

| Attempt | Late on 40 seeds | Outcome |
| --- | --- | --- |
| Keep the evidence when a claim ends without a loss | 64 | Not run on the other tests |
| That, and do not begin a drain afresh with each burst | 46 | `mesh_200` and the test beside Reno fail |
| Undo six parts of the changes | 24 | Not run on the other tests, since it undoes the cure of the chains |
| Undo all changes to the law and the guard | 21 | `loaded_chain`, `fast_nics_beside_tcp` and `UntunedInOverload` fail |
