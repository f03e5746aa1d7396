# A burst's rate lagged far behind its weight

## Found by

The tests of the bound, and the tester of timing.

## How it showed

Short bursts missed the bound among unlike jobs, above all on round trips of a few milliseconds. Equal jobs on a long link were
slower than under `fair`.

## Cause

A burst begins with a low weight, and its first sample sets its rate by that. The weight then grows tenfold in a few round trips.
The rate moved only by the ratio of two round trips, which is near 1 on a long link, and not at all during drains.

In a crowd on 100 Mbit/s, a flow that had measured under 50 Mbit/s also bid less than its neighbours, since its bid was lifted to the
common one by at most 30 times.

## Fix

On a round trip of over 2 ms, the rate follows the weight at once, but only as far as the usual queue allows, and only with no sign of
competing traffic. If the path itself is that long, it does so during drains too. The lift is at most 100 times.

In 90 random sets of unlike jobs on one link, 24 of 15,940 bursts are late, against 62. With round trips of 1 to 6 ms it is 55 of 12,677,
against 195.

## Cost

On a link of under 50 Mbit/s, a noisy host holds a longer queue: up to 5 ms at 15 Mbit/s, against 2 ms.

## Test

`Law.FollowsItsWeightAtOnceAndNoFurtherThanTheQueueAllows`, `Level.GivesAFlowInACrowdOnASlowLinkTheBidOfOneThatHasHadTheLink`,
and `Sampled`.

## Tried and failed

Following the weight with no limit doubled the misses on long links, since all weights rise together. Following it on short round
trips too made FSDP and tensor-parallel jobs lose 3 to 6 ms more in an iteration, since the lag keeps their short bursts in order. Following it
during drains on short paths made 9 bursts late in 40 sets, against none.
