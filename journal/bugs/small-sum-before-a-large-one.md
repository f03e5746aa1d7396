# A small sum before a large one starved

## Found by

The tester of sharing.

## How it showed

A group summed 0.3 MB and 2 MB in turn. Beside a busy neighbour, nearly all the small sums took 1.9 to 2.8 times their share.

## Cause

1. The learner takes both sums for one burst. [The floor of a small opening](small-burst-after-a-large-one.md) ended as soon as the collective queued its second step.
2. A rank whose own bytes arrive first has a longer pause, which looked like a bucket that overlaps computing. In the simulator, 3 of 100 small sums were then held back, for up to 9 times their share.

## Fix

1. The learner remembers the sizes of the last 15 runs between long pauses. While the present run fits a short one of those, it has its own floor from its start.
2. A pause counts as overlapped only if the part of it in which no data arrives has changed its length too.

On real sockets, none of 17 or 18 small sums is now late.

## Cost

The first bytes of the large sum have that floor too. A worker that receives data without a pause never holds back an early bucket.

**The first small collective of a size is still late** if it is queued in steps, and so is one that comes only once in over 15 runs. The collectives know each call's size, so the exact cure is to tell it to the tracker.
A few later sums in a thousand were late for [another reason](two-way-traffic-floods-and-swings.md).

## Test

`SumsInTurn.*` and `sharing/small-all-reduce-before-a-large-one-starves`.

## Tried and failed

| Attempt | Result |
| --- | --- |
| That floor for overlapped buckets too | `RingsOfFour` lost 0.63 of what it does under `fair`, against a limit of 0.5. |
| Two recent runs must fit, in case one was cut short by a late peer | The third iteration was often late too. |
| Counting every packet that is acknowledged as an arrival | Probes and heartbeats split the pause, and the sums were held back as before. |
