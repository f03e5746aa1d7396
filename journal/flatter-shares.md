# A flatter law, for the bound

[The first law in packets](urgency-in-packets.md) met most slowdown targets, but broke the 1.5x bound in 61 of 200 generated
scenarios, where `fair` broke it in 28. This page is about the law that replaced it, before [a path's length](path-length.md) and [joint bursts](joint-bursts.md) were added. All figures are from the packet simulator,
with the guard against [strangers](beside-cubic.md) off. "Hard" is the 57 worst of generated seeds 1 to 199, one run each. Counts
on it move by about 15% from run to run, and one scenario has a third of them.

## Looking at the late bursts, one by one

We had only counted them, and blamed crowds of short bursts. A list of each scenario's worst burst showed something else.

1. **Most victims were all-to-all jobs.** Progress was the worker's. Its flows inside the rack finished at once, so the worker
   looked two thirds done while its one flow on the busy link starved. Each flow now has its own size and progress.
   Hard went from 1,153 late bursts to about 750.
2. **Long bursts outbid short ones.** Age, history and the guard were all relative to a burst's own size. So a 200 ms burst
   that was 30% behind held a link against a 38 ms one, which would have cost it almost nothing.
3. **The size term faded by chance.** It went by each flow's own recent losses. In one trace a 6 ms burst had lost all its
   favour and bore 0.08 ms, beside a long one that bore 0.7.
4. **In overload everything sat at the top,** so the buffer was full and a round trip was ten times a burst.

## The search

A generated scenario plays in a second, so we let stochastic gradient descent move 25 to 45 constants at once. Each step plays
one random case with a random change of every constant and with its mirror image. A round was 3,000 to 6,000 such steps. The loss
was a weighted sum over kinds of scenario, with a smooth cost for each burst above 1.25 times its replay time, since counts are
too noisy. It used generated seeds below 800, small meshes and rings, and shortened shipped scenarios.
[The family that it searched](alternatives/urgency/searched-family.cpp) has the terms that lost, and
[the old law](alternatives/urgency/steep-with-a-guard.cpp) is beside it.

**Every round lowered the exponent,** from 1.75 to between 1.05 and 1.33. We had believed that turns need nearly strict priority.
They do not: four jobs still reach 1.015. And near 1, three busy links cost a flow a factor of 4, not 7. The guard of the bound then
had nothing left to do, and the search shrank it until removing it changed nothing. Guests on `fair` also stopped suffering in
overload (1.3 to 1.4 times slower before), since both kinds now answer the queue alike.

| law | hard: late bursts, in scenarios | small meshes | crowds | 60 jobs on a wide link |
| --- | --- | --- | --- | --- |
| `fair` | 415 to 500, in 34 to 41 | 1.37 | 1.44 | 1.03 |
| the old law | 1,102, in 53 | 1.272 | 1.127 | 1.012 |
| the search, with the bound weighted most | 277, in 22 | 1.283 | not run | not run |
| the search, before it had seen crowds | 330, in 26 | 1.27 | **1.357** | not run |
| the search, before it had seen a wide link | 380, in 32 | 1.269 | 1.163 | **1.048** |
| as shipped | 437, in 32 | 1.266 | 1.125 | 1.012 |

The first row of the search is the best that we found for the bound. It cost noisy rings 0.02 and left the three-link job out of
step, so we gave some of it back. **No point that we found has no late burst,** and perfect max-min sharing
[has some too](urgency-in-the-fluid-model.md#what-no-law-can-do).

## The search exploits whatever it is not shown

Both bold cells were found by existing tests, and not by the search's own score.

- **Crowds** are like jobs with 2 to 16 flows each on one link: all-to-all, incast, wide rings. With an exponent near 1 their queue
  grows almost as their number, and they lost 18% of packets. What fixed it is one factor on all tolerances that follows the share
  of packets lost to overflow. Its memory must be long. Over 200 packets it set flows apart by chance (hard: 1,333); over 1,000,
  838; over 3,000 and at half the strength, 442. Fading the size term by the same factor took an all-to-all from 1.16 to 1.02 to 1.06.
- **A wide link** jammed like a road. The search had pushed a burst's first third under the floor of the tolerance. Newcomers then
  tied, the later caught up with the earlier, and after ten seconds 60 jobs travelled in platoons. The floor is now added to the
  tolerance, so order survives at the bottom.

The same factor mends a budget that is 40 times the real buffer: 2 to 3% of packets lost, where the old loss penalty gave 7 to 14%.

## Tried and dropped

| idea | result |
| --- | --- |
| Measure a flow against the best rate that its bursts have had, so that a job's own crowd cancels | Crowds 1.10 at half strength. But a flow that has always lost asks for less and loses more: hard 1,035, and 2,499 at full strength |
| Use that rate only for the size term | Hard 252, crowds 1.16 against 1.20. It cost the mesh and mixed-cluster 0.007 each, and made the three-link job late |
| Lower the tolerance of flows that are usually slow | Hard 695 against 491, for the same reason |
| Scale by the mean queue that a flow has seen, either way | Nothing. A flow cannot tell three short queues from one long one |
| A deadline from the burst's usual time | Nothing on meshes. Their late bursts belong to jobs that usually lose, so their usual time is late too |
| A top that falls with the remaining time | Helped at first, and nothing once the remainder was a term |
| Ignoring the first 1% of the budget as noise | Noisy rings 1.07 to 1.05, mesh tail worse. [Measuring the jitter](delay-floor.md) does it better |

## Ablation

Each cell is the mean slowdown, and in brackets the bursts over the replay bound. It is of 2 to 57 short runs, half of them with
random starts where there are several seeds. The fragmented clusters vary by 0.015, and the meshes by 0.004.

| | four-jobs | three-bottlenecks | mice-and-elephants | mixed-cluster | small meshes | small fragmented | crowds | hard |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| whole | 1.014 | 1.017 | 1.101 | 1.153 | 1.267 (1) | 1.366 | 1.125 (14) | 1.260 (437) |
| no start | 1.015 | 1.021 | 1.097 | 1.152 | 1.272 (2) | 1.381 | 1.135 (15) | 1.267 (428) |
| no progress | 1.015 | 1.122 (1) | 1.095 | 1.151 | 1.276 | 1.401 | 1.119 (8) | 1.264 (379) |
| no remainder | 1.015 | 1.075 | 1.110 | 1.151 | 1.272 | 1.396 | 1.104 (17) | 1.266 (506) |
| no size | 1.014 | 1.017 | 1.124 | 1.168 (3) | 1.267 (2) | 1.357 | 1.095 (13) | 1.257 (672) |
| no age | 1.014 | 1.017 (5) | 1.096 | 1.153 | 1.276 (4) | 1.390 | 1.102 (22) | 1.264 (488) |
| no history | 1.014 | 1.018 (7) | 1.098 | 1.147 | 1.269 (4) | 1.369 | 1.088 (5) | 1.256 (407) |
| no starvation | 1.014 | 1.017 | 1.099 | 1.148 | 1.266 (10) | 1.364 | 1.107 (12) | 1.262 (494) |
| no lead | 1.014 | 1.017 | 1.101 | 1.153 | 1.267 (1) | 1.384 | 1.105 (6) | 1.265 (405) |
| no shrinking on overflow | 1.014 | 1.017 | 1.101 | 1.152 | 1.272 (2) | 1.363 | 1.392 (7) | 1.287 (678) |

No one term is needed for four like jobs. Progress and the remainder pull the three-link job into step, and age and history keep it
within the bound meanwhile. Starvation cuts the tail of the meshes. The start and the lead serve only jobs of many flows.

## What is left

With random starts the three-link job takes a median of 12 iterations to fall in (18 runs). A history term of 0.8 makes that 6, and
costs little elsewhere. But with it three tests of the guard against strangers failed, which shows how thin their margins are. We kept
0.55 and did not look for a nearby value that happens to pass.

That guard is not free either. With it on, hard has about 700 late bursts for 437, and overload has some in 4 runs of 12, for none. Most are
in a run's first iterations, when a starved job cannot yet know who starves it.

`fair` shares the loop and the response to loss. It now parts jobs sooner by itself: 1.09 on rack-scale for 1.23, and 1.21 on four-jobs
for 1.28. So it is a harder baseline, and further from the fluid model's exact equal shares.

The mesh's tail and the fragmented cluster pull in opposite directions on every term that sharpens turns. A late burst in a mesh
meets neighbours on two or three links at once. Max-min sharing gives it half the rate there, and a sum of delays a third or a
quarter. A signal of the **longest** queue on a path, such as ECN marks or a switch's stamp, would remove that. We know of nothing
in the delay alone that does.
