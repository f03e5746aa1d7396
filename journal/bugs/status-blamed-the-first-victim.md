# `status` blamed the first victim of a failure

## Found by

The tester of the operator's tools: `status/status-blames-the-first-victim-of-a-pipeline` and `status/status-names-no-rank-after-a-receive-from-any-source`.

## How it showed

A stage of a pipeline raised, left its group, and took 3 s to exit. `status` named a healthy stage, which had exited sooner. If a worker raised while its server received from any source, it named nobody.

## Cause

A message that fails at once may be an unused prefetch, so it left no record. The order of the exits was then all that `status` had. A receive from any source names no peer.

## Fix

Each group records whose leaving failed it or its first message, and whether this rank aborted it. Neither makes a job fail. Once one has, `status` follows those facts back to the first rank that gave up, and passes over any that exited with 0.

## Cost

A set of the ranks that have left, for each group of a process with a status folder. If a rank fails after an unused receive from one that had finished, and the launcher kills that one before it exits, the finished one is named.

## Test

`Status/VerdictSearch.*Left*` and `*Aborted*`, `Recorded/Waits.AReceiveFromAnySourceLeads*` and the scripts.
