# A crowd's short queue was taken for TCP's

One way into false claims is closed. **Relaunches and overloads that overflow the buffer at their start are still open.**

## Found by

`Neighbour.AnOverloadOf*`, which any change of the wire could tip.

## How it showed

Eight equal jobs on one link claimed against each other on 12 of 400 seeds, and lost up to 20% of their packets.

## Cause

Jobs that start together can drain out of step. In both traces, two drains failed behind 0.4 to 0.6 ms of a 10 ms buffer, with no loss, and that was enough for a claim.

## Fix

A drain that fails behind less than ten high queues counts for less in proportion, down to 0.3. That holds for a slow flow that has never met an overflow, and has no claim.
With eight high queues, 2 of those 12 seeds still lost over 2%, and none over 4%.

## Cost

TCP that holds a short queue and never overflows it is noticed up to four drains, or about 30 ms, later. The tests beside TCP hardly moved.

## Test

`Guarded.GivesANewCrowd*` and `Neighbour.AnOverloadOf*`.

## Tried and failed

These end claims that have spread, and [a patch](../alternatives/claims-shrink-together.patch) has the first two. With both, seven jobs that overload a link lose 5% and not 24%, with 161 late bursts for 752.
But four tests beside TCP fail. Figures are bursts over the bound, on 25 seeds. Random cases beside TCP and the scorecard showed none of this cost, so judge by these scenarios.

| Attempt | One job beside CUBIC on 4 ms | fast-nics-beside-tcp | tcp-on-two-trunks |
| --- | --- | --- | --- |
| None | 0 | 41 | 38 |
| Claims and lifts shrink together at over 10% of loss, to at least 0.3 | 4 | 69 | 37 |
| A lifted flow's overflows are no evidence | 0 | 143 | 101 |
| The first, but only after the loss has lasted | 0 | 84 | 40 |
| Likewise, after a shorter time and only for claims | 2 | 45 | 41 |
| A new claim needs a new failed drain | 0 | 38 | 42 |

The fourth attempt is the best lead: the seven jobs had 149 late bursts for 255, on eight seeds. The last costs 3% of speed in random cases beside TCP, and left 12 of the 400 seeds above.
Letting claims shrink to 0.01 starved some flows beside TCP. Shrinking them only in flows that have met a crowd did nothing, since the claims begin in the first burst.
