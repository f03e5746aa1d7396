# A deep fall of TCP's queue lowered a flow's bid

## Found by

CI, as [two late first bursts beside Reno](new-guard-misses-more-in-two-cases.md).

## How it showed

Among four jobs beside Reno on 4 ms, about one first burst in 400 was late.

## Cause

A drain also ends when the queue falls to 30% of its peak, as it does when the other jobs give up their claims. Such a fall leaves the evidence
of TCP as it is. But it still counted as showing that only Taketurns flows share the link, and each halved the stated NIC rate. A starved flow
came down from 400 Mbit/s to 15 or 50, sized its claims by that, and then took TCP's queue for a longer route.

## Fix

On a path with one trunk, a fall that leaves a queue lowers the rate only if there is no sign of competing traffic.

These are late bursts on seeds that were not used to choose it. They include [the allowance for slack](drains-left-too-much-for-a-proof.md).

| Cases | Before | After |
| --- | --- | --- |
| Four jobs beside Reno on 4 ms, 100 seeds | 2 of 4,120 | 0 of 4,129 |
| `fast-nics-beside-tcp`, 56 seeds | 100 of 2,195 | 89 of 2,232 |
| 100 random sets beside TCP | 191 of 4,238 | 186 of 4,246 |

The differences are within chance. The case for the change is the two traces.

## Cost

[Crowded jobs](crowded-jobs-lose-their-turns.md) take turns less often, which a tester found in the simulator. Over 60 random crowds the mean slowdown rose
from 1.335 to 1.347. Two incasts of eight senders each, on 400 Mbit/s with a 2 ms buffer, take turns on 3 seeds of 20, against 12, and otherwise run at
1.55, against 1.5 under `fair`. That is **still open**.

## Test

`Guarded.TakesADeepFallForTaketurnsFlowsOnlyWithNoSignOfOthers`, and `MissedBound.*/FourJobsBesideRenoOn4ms` at its old limit and seeds.

## Tried and failed

| Attempt | Outcome |
| --- | --- |
| Lower the rate only at a nearly empty queue | Jobs with dozens of flows keep too high a bid: 1.29 against 1.24 in 42 random cases. |
| The same rule on long paths | Their drains seldom show more than a fall. `mesh_200` had two bursts late by the replay, where one is allowed. It was not shown whether that was chance. |
