# Traffic in both directions flooded the buffers, and made the queues swing

## Found by

The tester of timing, and `SumsInTurn.*`.

## How it showed

Of eight ranks behind one NIC, the smallest was late in up to all of its bursts. And about 3 in 1,000 small sums beside a busy ring were a few percent over the bound.

## Cause

1. Each flow opened at its peak rate. Together they filled the buffers both ways before any of them had heard of a queue.
2. A window includes the queue on the way back, but followed it a round trip late. The two directions' queues then swung against each other, between 0 and 5 ms, and chance decided a short burst's share.

## Fix

1. A slow flow whose acks have met a nearly full buffer opens below its last burst's rate. [The earlier attempts](../split-flows.md) led to that form. The steps of a small collective are exempt.
2. On a short path, a queue on the way back is followed three times as fast.

| Change | The smallest rank's late bursts | The worst small sum over its bound, in 28 runs |
| --- | --- | --- |
| None | 34% | 1.05 |
| The first | 1.7% | 1.03, without the exemption |
| The second | 33% | 0.95 |
| Both | | 0.96, and 1.10 without the exemption |

## Cost

A flow keeps the gentle opening for good, in each burst that follows one which met a queue.

## Test

`RanksBehindOneNic.*`, `sharing/ranks-behind-one-nic-miss-the-bound` and `SumsInTurn.*`, which is now strict and plays 20 seeds.

## Tried and failed

| Attempt | Result |
| --- | --- |
| The gentle opening for every slow flow | `RingsOfFour` lost 0.90 of what it does under `fair`, against a limit of 0.5. |
| The same after any recent overflow | `tcp-on-two-trunks` had 94 late bursts for 68. |
| Twice the floor for small sums | None was late, but that outbids the neighbours and leaves the swings. |
| A pace of at most 1.3 times the rate | The worst sum took 0.98 of its bound, and overloads ran 1% slower. |
