# TCP behind a policer starved in one run in four

## Found by

A run of the older scripts.

## How it showed

Beside a transfer behind a policer of 200 Mbit/s, kernel CUBIC got under 50 Mbit/s, and often nothing, in 4 of 13 runs (`sharing/policer-is-flooded`).
At 8b59706 it did in 7 of 38.

## Cause

The bucket of an nftables limit holds a whole second of its rate, besides its `burst`. A flow's guess of the policer's rate allowed for
50 ms, so its top rate was 700 to 1,400 Mbit/s. A flow far below its top rate takes itself for the loser in a crowd and puts up with up to 30%
loss, so the bucket stayed empty, and TCP lost nearly every retransmission. Pushes lowered the top rate by only a fifth every 4 s. The runs that passed
had lost that top rate by chance, in a false verdict of a bad cable.

## Fix

Other senders lose the same part as a push, and send at about the policer's rate at most. So that rate is at most what the push delivers, divided by
its loss. If this bound and every rate that was measured from a loss on are below 70% of the top rate, a second push follows after the next contest. If
that agrees, the top rate becomes what they delivered, and guesses no longer raise it.

CUBIC then got 58 to 103 Mbit/s in all of 40 runs, where 9 of 28 had failed. Simulated, in 100 unseen random sets each:

| Case | Before | After |
| --- | --- | --- |
| Packets that a lone flow loses at a bucket of 0.2 or 1 s | 6.7% | 3.9% |
| Late bursts of pairs, with such a bucket | 253 of 10,959 | 92 of 11,319 |
| Of three to six jobs | 311 of 11,566 | 280 of 11,575 |
| Of pairs, with a bucket of 2 to 30 ms | 326 of 9,652 | 281 of 9,631 |
| Of three to six jobs | 334 of 11,280 | 354 of 11,231 |

## Cost

One more push of 20 ms when a top rate is in doubt.

## Test

`PolicedWithBucket.DoesNotTakeItForThePolicersRate`, which fails at 200 ms without the fix, and the script.

## Tried and failed

Without [the measured rate of the policer](share-was-taken-for-the-policers-rate.md), 7 of 30 runs failed.

Lowering the top rate to the bound at every push doubled the late bursts of pairs. Refuting it by a single push raised them from 203 to 314, since a push
can meet another flow's flood. Keeping the top rate after a verdict of a cable, and lowering it only when the bound demands that, helped simulated crowds, but the
script then put up to 430 MB on the wire for 150.
