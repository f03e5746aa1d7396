# A pair that woke asked nobody whether it was replaced

## Found by

A tester.

## How it showed

Both ends were frozen and replaced, with true attempts, and the receiver's name moved. They woke, and had other messages acknowledged. `send` exited with 0 while the `recv` that it named had no byte.

## Cause

The lookup after an absence had been deleted together with the tours. The old sender's echo renewed the old receiver's lease at once.

## Fix

A sender that has not been heard for 3 s echoes nothing until it has looked the name up again, and leaves an address that is not listed. `send` looks once more before it succeeds, and sends the file again if the name has moved. A tester showed that one lookup of 1 s was too little, for a slow server and for one that gives one address at a time. So it makes up to 16, within 5 s. Under counted attempts, an end that was frozen for longer than its timeout fails with `fenced`.

## Test

`AbsentPair.DeliversNothing*`, `PeerIdentity.ALookupDuring*`, `PeerIdentity.AWokenSender*`, `Succession.PairWithAttemptsEnds*`, `EveryPairSuccession.*`, `durable/replaced-pair-goes-on-despite-true-attempts` and `transfer/send-finishes-toward-a-replaced-recv`.

## Cost

After an absence, data waits for a round trip and a lookup: at most 1 s after a freeze, and 0.1 s after a cut. A long suspension costs a job with counted attempts one restart.
