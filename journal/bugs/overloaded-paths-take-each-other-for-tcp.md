# On overloaded paths of several links, flows take each other for TCP

**Still open.** Two causes were traced, but each cure cost something elsewhere, so the law is unchanged.

## Found by

The maintainer, in 400 fresh generated clusters, after [the fix for overflows](long-paths-took-their-own-overflows-for-tcp.md).

## How it showed

Generated cluster 2004 has 282 bursts over the bound, against none in release 0.2, and 2191 has 104. With the guard's evidence off
(`--law held_evidence=0.0001`) they have 5 and none.

## Cause

1. **A flow on one path takes it for many, and leaves out its drains.** Its delays scatter enough for `DrainCycle::is_futile`. Its packets then
   stay in the queue, and the drains of flows on shorter paths fail. In 2191, even with the evidence off, a third of the drains on one trunk
   fail. Without `is_futile`, 1 burst is over the bound.
2. **A flow on a long path seldom learns that it is in a crowd.** Only an empty queue raises `Suspicion::crowding`, and several loaded queues seldom
   empty together. In 2004, with the evidence off, 5,640 drains end in a deep fall that counts for nothing, 1,330 in an empty queue, and 501 fail.
   So two overflows, which the crowd itself causes, are enough for a claim. The first three claimants had never drained.

The claims then last, because to its neighbours a claim is TCP: it overflows the buffer, and spoils their drains. In 2004, 1,228 of the 2,118
drains of claiming flows fail, and about 75 claims begin in each second until the run ends. Queues of acks are not the cause: with a
priority class for them, 198 bursts are still over the bound.

## Fix

None. [A patch](../alternatives/crowds-on-long-paths.patch) has a rule for each cause:

- **Order.** A flow none of whose batches has overtaken another leaves out its drains only below 4 levels for each further trunk, and not 13.
- **Falls.** On a long path, a fall that neither an overflow nor the flow's own packets explain raises the crowding, unless the flow is lifted.
  It takes no evidence away.

Both make a first false claim rarer, and neither ends claims that have spread. With both, the simulated tests of the law pass unchanged.

## Cost

None, since nothing has changed. The table has the patch's. Figures are bursts over the bound, in the simulator.

| Cases | Without the patch | With it |
| --- | --- | --- |
| 12 s of 2004, 5 seeds, used to choose the rules | 305 of 3,610 | 6 of 4,197 |
| 30 s of 2191, likewise | 105 of 6,241 | 36 of 6,321 |
| 8 s of 1860, likewise | 31 of 4,553 | 37 of 4,546 |
| Unseen clusters 2200 to 2279 | 0 of 114,727, at a slowdown of 1.104 | 3 of 114,743, at 1.105 |
| The 41 unseen clusters from 2280 to 2559 with a load over 110% | 92 of 73,520, at 1.408 | 68 of 73,836, at 1.392 |
| 1,000 unseen random sets beside TCP, on one to four trunks with buffers of 1 to 16 ms | 1,263 of 41,657 | **1,382** of 41,505 |

A change of 0.1% to the law's gain gives 1,233 in the last row, so a tenth more is not noise. The likely reason is that a flow which trusts its
crowd needs more failed drains to believe in TCP. The 200 sets that were used to choose were too few to show it: like builds have from 228 to 248 there.

## Test

`sharing/overload-makes-the-guard-compete`, which is expected to fail.

## Tried and failed

The first two columns of figures are of the first two rows above. The mesh's are bursts late by the replay, in six runs of 4 s of mesh-200.

| Attempt | 2004 | 2191 | Beside TCP | The mesh |
| --- | --- | --- | --- | --- |
| No change | 305 | 105 | 1,263 | 15 |
| Order alone | 252 | 76 | 1,272 | |
| Falls alone | 245 | 42 | | 14 |
| Both | 6 | 36 | 1,382 | 33 |
| Both, but falls discount only the evidence of overflows | 84 | 94 | 1,298 | |
| Both, and a flow that keeps its order never leaves out a drain | 67 | 11 | | 73 |
| Both, but such a flow only follows others' falls up to 13 levels | 127 | 33 | | 36 |

Some rows were measured just before a small change to the peak rate. Runs of 2004 either latch or do not, so its counts vary widely.

Letting falls take evidence away also cures 2004, but had from 282 to 451 bursts over the bound in the 200 sets beside TCP, whichever falls counted.
