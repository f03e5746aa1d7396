# A long burst's floor outbid a job of usual bursts

## Found by

The tester of sharing.

## How it showed

Beside two jobs whose bursts take 1.6 s, 12% to 41% of a job's bursts of 120 ms were late.

## Cause

A long burst's floor came 0.6 solo times late, and was then twice as high until the burst ended. The budget does not count the floor.

The doubling hid a second fault. A flow on its floor gains weight so slowly that its share looked like a plateau. It then took that share for the link, at 190 Mbit/s of 400, and waited twice as long.

## Fix

The doubling is gone, and the floor comes 0.35 solo times late. A plateau counts only if the weight has changed by 30% during it.
On several trunks, a long burst's floor may take the whole cost of their queues. Without that, a job on three busy trunks had 50 of 3,961 bursts late, against 1.

In the simulator, the script's case went from 884 of 4,225 bursts over the bound to 16. On real sockets and a busy machine, **0.6% to 4.3% are still late**, against up to 1.2% under `fair`. The script allows 6%.

## Cost

The scorecard's `long-bursts` goes from 1.05 to 1.06. Beside a job that never pauses, a long burst is slower and the other is faster, and their mean slowdown is 3% to 5% higher.

## Test

`BurstWeight.GivesALongBurstNoHigherFloor*`, `Peak.DoesNotTakeALevelShare*`, `Sampled.*/long_bursts_beside_a_ring` and `sharing/long-burst-outbids-a-job-of-usual-bursts`.

## Tried and failed

The last column is of long bursts that begin beside a job that never pauses, of which 15 were late before.

| The floor | Late in the script's case | Late in about 1,760 |
| --- | --- | --- |
| Doubled, up to the budget of 1.85 | 2.6% | |
| Doubled, up to 1.6 | 1.5%, and 6.8% on real sockets | |
| Doubled, up to 1.3 | 0.4% | 66 |
| Not doubled, after 0.25 solo times | 0.7%, with `long-bursts` at 1.08 | 8 |
| **Not doubled, after 0.35** | 0.3% | 14 |

Capping every floor at the budget and following a rising floor during drains gained nothing in that case. Counting the floor in the budget helped only where a NIC's rate was stated far too high.

**On unlike routes the fault is still open,** as the tester of this fix found. A long burst that crosses three more trunks, all idle, makes 7% to 9% of its neighbour's bursts late on real sockets, against 11% before.
The cause is the path's factor in the weight, and leaving the wait out of the floor's factor changed nothing there. Taking the factor from long bursts' weights gave 45 simulated late bursts for 270,
but 52 for 29 where all the trunks are busy.
