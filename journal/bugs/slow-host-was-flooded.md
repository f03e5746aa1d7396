# A slow host was flooded with retries

**Found by** a study of the main job on 50 machines, and the testers of limits.

**Symptom.** Sixty jobs of 50 ranks made no call. Behind a limit of 1,000 packets a second, eight jobs offered a host 10,000 for good. A cut of 2 s did the same to running jobs, and 512 diallers drowned one busy rank.

**Cause.** Only bulk data backed off. Hellos, probes, notes, greetings, Offers and Invitations were repeated every 10 to 200 ms whatever the round trip, and several drew further packets.

**Fix.** `Backoff` and `RetryBudget`: see [backing off](../backing-off.md).

**Test.** `SlowHostSearch.*`, `FlowBackoff.*`, `AbsentPeers.ShareOneBudget*`, and the scripts `network/slow-host-collapses-the-joins-of-its-jobs`, `network/short-cut-leaves-a-slow-host-flooded-for-good` and `nccl/many-peers-drown-a-busy-rank`.
