# `status` blamed the first victim of a failure

## Found by

The tester of the operator's tools: `status/status-blames-the-first-victim-of-a-pipeline` and `status/status-names-no-rank-after-a-receive-from-any-source`.

## How it showed

A stage of a pipeline raised, left its group, and took 3 s to exit. `status` named a healthy stage, which had exited sooner. If a worker raised while its server received from any source, it named nobody.

## Cause

A message that fails at once may be an unused prefetch, so it left no record. The order of the exits was then all that `status` had. A receive from any source names no peer.

## Fix

Each group records whose leaving failed it or its first message, and whether this rank aborted it. Neither makes a job fail. Once one has, `status` follows those facts back to the first rank that gave up, and passes over any that exited with 0.

The tester of the fixes found that this went past the culprit in a job with two groups, to a victim that had since left the other one (`status/status-follows-a-failure-on-to-a-victim`
and `status/status-follows-a-failure-back-to-an-old-group`). A rank whose own call has failed is now passed over too, since the search starts from the first such failure.

## Cost

A set of the ranks that have left, for each group of a process with a status folder. If a rank fails after an unused receive from one that had finished, and the launcher kills that one before it exits, the finished one is named.

## Test

`Status/VerdictSearch.*Left*` and `*Aborted*`, `Recorded/Waits.AReceiveFromAnySourceLeads*`, `Recorded/Waits.AFailureIsNotFollowed*` and the scripts.
