# The ranks of a deaf host were believed

## Found by

The tester of the core.

## How it showed

A host with two ranks stopped receiving. About one healthy rank in 60 listed another healthy one in `failed_ranks` (`membership/deaf-host-makes-healthy-ranks-blame-each-other`).

## Cause

An accusation is dropped if its sender is silent. But it also comes with a stream's abort, from a rank that was not being probed, and so counted as alive.

## Fix

The sender of such an abort is probed for up to 0.8 s. It is believed once it answers, and blamed otherwise.

## Cost

Such an accusation takes effect up to 0.8 s later. A healthy accuser that is paused for that long is blamed in place of the rank that it named.

## Test

`Shrink.NobodyBelievesTheRanksOfADeafHost`.
