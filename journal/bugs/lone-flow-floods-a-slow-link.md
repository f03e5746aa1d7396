# A lone flow flooded a far slower link

## Found by

A tester of the transport.

## How it showed

With a stated NIC of 1 Gbit/s and a link of 2 Mbit/s, a flow sent 20 times its data, lost its own heartbeats and showed as stalled
(`sharing/lone-flow-floods-a-slow-link`).

## Cause

Its bid and its claims were sized for the NIC, and it took its own queue for TCP's, which kept it from lowering that guess.

## Fix

Each round trip with an overflow halves a guess that is over 20 times the measured rate, and so does each drain that empties the queue, down to four
times. A claim is sized by the measured rate.

## Cost

None was seen.

## Test

`Peak.KeepsOnlyAFewTimesItsShareOnceItsGuessIsInDoubt`, `Guarded.SizesItsClaimByTheLinkThatItHasMeasured`, and the script.

## Tried and failed

Drains alone ended the stalls, but not the flood.
