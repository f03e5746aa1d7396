# On a loaded chain of links, flows took each other for TCP

## Found by

The tester of the tools, by comparing with release 0.2.

## How it showed

Among Taketurns' own jobs, 8 of 20 simulated chains had late bursts (`sharing/loaded-chain-misses-the-bound`). None had with the guard off.

## Cause

A flow on one link claimed after its drains had failed. Traces showed four reasons:

- A flow on several links left out its drains. The scatter of its delays passed for that of many paths.
- Such a flow has a longer period. It began each drain just as the other gave up, and the empty queue a moment later counted for nothing.
- A flow with half of the link counted failed drains too, though nothing held it back.
- One job's first claims each took the others' for TCP's slow start, and filled 8 ms of buffer in 30 ms.

## Fix

Scatter must exceed a part of the queue. A queue that empties within three round trips of a failed drain clears the flow's neighbours. A failed
drain counts only for a flow with under 40% of the link. A claim grows with the queue only while the flow loses share, or once TCP is
confirmed and has overflowed the buffer. One that ends without a loss takes most of the evidence with it.

On 24 unseen chains of 6 s, 4 of 5,870 bursts are late, all in one chain, against 19 in six. On 12 with guests on `fair` none is, against 4.
`Sampled`'s 20 chains have 8 of 5,238, against 5, so the fault is rarer but not gone.

## Cost

A job whose route has grown beside a neighbour was [late six times as often](new-guard-misses-more-in-two-cases.md), which is fixed.

Mesh-200 drains more often. It runs at 1.29 against 1.27, and with ECMP at 1.21 against 1.19. The test with ECMP allows one burst late by the replay. Like builds have
from 0 to 4, so **a change can still tip it**.

## Test

`Sampled.*/loaded_chain`, `DrainCycle.CountsAQueueThatEmptiesJustAfter*`, `DrainCycle.DrainsOnALongPath*` and `Neighbour.AnOverload*`.

## Tried and failed

| Attempt | Outcome |
| --- | --- |
| Telling many paths by batches that overtake each other | The mesh's flows drained as often as with no rule. |
| Watching for a late empty queue after a deep fall too | Fewer false claims, but twice the late bursts beside TCP that sends in bunches. |
| Counting a late empty queue on a path that keeps overflowing | 83 late bursts of 353 beside CUBIC on a shallow buffer, against 54. |
| Forgetting most evidence whenever a claim's drain empties a long queue | It ends latches, but a crushed TCP leaves such a queue too: jobs beside it ran at 1.66 against 1.54. |
