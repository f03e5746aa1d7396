# A rare small collective moved a head onto another burst

## Found by

The tester of the NCCL plugins.

## How it showed

A job sent 960 MiB and 28 MiB in each iteration, and now and then reduced one number between them. Half of the second burst then went in the low class, which
allows 5.6 times its equal-share time (`nccl/small-collective-moves-a-head-onto-another-burst`).

## Cause

Heads are places among the slices, and are announced 32 to 96 slices ahead. The 14 tiny slices came after that, and pushed the second burst into the places of the next head.

## Fix

An announced head is now only a place at which the two ends confer. The sender then knows the real slice, the pause before it and its offset in bytes. It confirms the head
if those belong to the predicted burst, and otherwise calls it off. That also spares a burst that has grown, is sliced anew, or is small and has small slices.

## Cost

A round trip at the start of each burst that has a head. The handle's version has changed, so all ranks need the same release.

## Test

`HeadsWithARareCollective.NeverFallOnAnotherBurst`, `Heads.DoNotFallOnTheTailOfABurstThatHasGrown` and `Heads.SpareASmallBurstOfSmallSlices`.

## Tried and failed

Tiny slices cannot simply be left out of the count. NCCL posts a receive of the full size for each, so the receiver learns too late which they were.

One case cannot be mended: a burst that begins exactly as predicted, and ends much sooner. NCCL shows a plugin only the next slice, so the bound would have to hold wherever a burst
might end. No prefix could then have over a 24th of its bytes in the low class. But jobs drift apart only because a burst gives way at its start.
