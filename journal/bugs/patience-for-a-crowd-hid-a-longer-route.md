# The patience for a crowd hid a longer route

## Found by

A comparison with release 0.4, on a family of simulated route changes that no earlier comparison had played.

## How it showed

A job's route grew by 0.2 to 3 ms, beside a busy neighbour. On 256 seeds, 251 of 26,956 bursts were late, against 90 in 0.4.
At 0.7 ms, nearly all of the moved job's bursts could be late.

## Cause

[A drain that fails behind a short queue](short-queues-were-taken-for-tcp.md) counts for less, so that a crowd has time to fall in step. A slightly longer route looks like such a queue.
The flow then needs up to three times as many failed drains before it tests its route. Without that discount, the family is as it was in 0.4.

## Fix

A crowd's queue is gone now and then, and a route's delay never is. So a failed drain counts in full once the flow has sent for 50 ms without meeting an empty queue.

| Simulated, on seeds that were not used to choose that time | 0.4 | Before | After |
| --- | --- | --- | --- |
| Late bursts of 20,900, after route changes | 84 | 186 | 103 |
| The same of 2,340, in `slightly-longer-route` | 52 | 229 | 56 |
| Seeds of 200 on which eight equal jobs lose over 2% | | 1 | 1 |

## Cost

Overloaded chains lost 4.9% of their packets for 4.3% in a trial build, with as many late bursts.

## Test

`Guarded.GivesNoSuchTimeToAShortDelay*` and `Sampled.*/slightly_longer_route`.

## Tried and failed

The first four figures are late bursts on the 256 seeds.

| Attempt | Result |
| --- | --- |
| No patience at all | 98, but the eight jobs lose over 2% on 5 seeds of 200. |
| None if two failed drains in a row leave the same queue | 145 to 196. With jitter, a drain's least delay varies by half. |
| The same, even with an emptied drain between them | 109. It needs a tolerance as well, and gains no more. |
| 150 ms in place of 50 | 140 |
| 30 ms | The eight jobs lose over 2% on 4 seeds. |

The bursts that are still late were not traced. A delay near the guard's high queue is the likely cause, since the guard takes that for harmless.
