# Many jobs on many machines

**The question.** Do wide jobs still find their turns when every ring has a noisy host? And does a job's neighbour keep its bound while ranks die, freeze and start again?

One machine cannot answer it. Thirty-two hosts with three jobs each are 96 busy processes, which on 32 cores measure the scheduler. And every release so far passed on one machine, and then failed between machines.
Six machines were too few to hold rings with different neighbours. So the run has 32 machines of four cores, each capped at 200 Mbit/s, with an MTU of 9,000. `bench/machines` plays it.

## The first answer: nobody starves, and nobody takes turns

This was the new law before groups told it of their calls. Each host is in three rings, which would fill 85% of its link at the limit. Cells give the slowdown in one run, over the compute time plus that limit.
The median machine had 2% to 6% of its time stolen, and the worst 17% to 42%. Every sum was right.

| Case | Bursts | The new law | CUBIC | Its `fair` | The old law |
| --- | --- | --- | --- | --- | --- |
| Rings of 8, dealt at random | 120 ms | 1.445, 0 of 610 late | 1.457, 0 | 1.462, 0 | 1.958, 126 of 450 |
| | 300 ms | 1.451, 3 of 479 | 1.434, 0 | | |
| Rings of all 32 | 120 ms | 1.543, 1 of 138 | 1.645, 0 | | |
| | 300 ms | 1.528, 0 of 110 | 1.427, 0 | | |
| Uneven rings of 8 to 32 | | 1.392, 0 of 351 | 1.313, 0 | | |
| Lone rings of 8, in limits for a call | 300 ms | 1.18 | 1.08 | | |
| A lone ring of 32, the same | 300 ms | 1.47 | 1.16 | | |

I blamed the noisy hosts. But simulated groups did the same with no noise at all. The simulator had flattered because its wide jobs were the lab's workers, which hand over a whole burst at once, and not real groups, which queue a ring's steps one by one.

My second guess was the grid's second level. One ring of 32 in its place was no better: 1.19 limits for 1.21 with no noise, and 1.75 for 1.40 with 1 ms of jitter. Its hops had a single segment, and so idled for each delay.

## A second question: which part of the law loses there?

After [groups told the law of their calls](turns-for-groups.md), and with [a new measure of noise](noise-at-any-rate.md), simulated rings ran at 1.10. On 32 other machines they were **worse** than before. So those machines played the builds and the parts by turns.
Each cell is one run of the rings of 8, with bursts of 300 ms. The worst machine had 19% to 49% of its time stolen, and that varies by more than most of these differences.

| Build | Slowdown, and late calls |
| --- | --- |
| CUBIC | 1.42, 0; 1.43, 0 |
| The law of the first answer | 1.49, 0 |
| With groups' calls | 1.46, 2 |
| With the new noise, whose level stops at 4 ms | 1.54, 24; 1.56, 20; 1.44, 2 |
| Its `fair` | 1.52, 11 |
| That with no lead | 1.62, 37 |
| 3 times the level; 6 times | 1.35, 1; 1.41, 0 |
| 3 times the level and the window | 1.34, 15; 1.39, 2 |
| 3 times the level, and a quarter of the lead's slope | 1.41, 1 |
| **3 times the level and the window, and a quarter of the lead's slope** | **1.24, 0; 1.29, 0** |
| 6 times the level, twice the window, and 0.4 of that slope | 1.45, 2 |

A trace of a lone ring of 32 showed why. A busy host's delay stays up by 5 to 14 ms for 50 ms at a time. The median weight was 0.02 where 0.4 is meant, since every rank leads the slowest, so flows aimed at a queue of 1 to 2 ms.
The level now goes on rising for such hosts. The wider window and the gentler lead are **not adopted**: two runs are little, and the simulator's tests were not run with them. They are the next thing to try, on noisy paths only.

The same build had rings of all 32 at 2.09, with 38 of 81 calls late. A lone ring of 32 took 1.7 to 2.9 limits under each single change, against CUBIC's 1.3 to 1.5.
It took 1.36 as one row with the higher level, the wider window, no drains and no lead.

## The law as it landed

A third set of machines played it by turns with CUBIC, on new seeds. The worst machine had 20% to 36% of its time stolen.

| Slowdown, and late calls | The law | CUBIC |
| --- | --- | --- |
| Rings of 8, three runs | 1.405, 1; 1.415, 0; 1.336, 0 | 1.436, 0; 1.420, 0; 1.462, 0 |
| Rings of all 32, one run | 1.497, 2 of 124 | 1.588, 0 |

So it loses 73% to 99% of what CUBIC loses, where the target is a third. A lone ring was not played again.

## Faults at peak load

This build had the higher level. A rank was killed at 32 s, a machine froze for 3 s at 64 s, half of the jobs started again together at 96 s, and a machine was cut off for 3 s at 130 s. It is one run, and every sum was right.

The slowdown was 1.42, and 1.86 in the slowest 1%. Of 1,268 calls 7 were late. Four or five of those began at a freeze or a cut, and one was a new start's first; whether their jobs held the failed machine was not checked.
In spans of 5 s the slowdown was 1.19 before the first fault, and stayed between 1.25 and 1.60 after it. So the rings were finding their turns, and did not find them again within 20 iterations.

## Where the time goes

One job has eight ranks on each of the 32 machines, on four cores. The limit is the time of a host's bytes at 200 Mbit/s: 310 ms for 4 MB, and 1.94 s for 25 MB. Times are medians in limits, from one run.

| | 4 MB | CUBIC | 25 MB | CUBIC | Three rings of 8 on each host | CUBIC |
| --- | --- | --- | --- | --- | --- | --- |
| Half of the ranks have finished | 2.20 | 1.53 | 1.77 | 1.18 | 2.40 | 2.52 |
| 90% | 2.21 | 1.58 | 1.77 | 1.37 | 2.41 | 2.65 |
| The last | 2.22 | 1.59 | 1.77 | 1.39 | 2.43 | 2.72 |
| The first call | 2.49 | 1.64 | 1.90 | 1.16 | 3.51 | 3.44 |
| Cores in use on a machine, of 4 | 0.40 | 0.27 | 0.48 | 0.52 | 0.26 | 0.08 |

There is no long tail, and nothing is on disk. The processors are nearly idle, so the ranks wait: for the flow of the noisiest host, which takes its delay for a queue. In the lone ring's trace, the three flows with the largest backlogs had medians of 147 to 182 Mbit/s, and a tenth of their samples were below 37 to 88.
Sums of 256 ranks take 1.40 and 1.27 times the TCP ring's time. The run of 1,024 ranks on 128 machines waits until these 32 pass.

## A third question: do a wider window and a gentler lead give the turns?

They do not. [Their page](hosts-that-stall.md) has the runs.

## The last question: what does the release do?

Its last fixes changed the law again, so six machines repeat [the first study](law-between-machines.md), and 32 others the rings and their faults. The contenders run by turns, on new seeds.

[The results](../docs/results.md#between-machines) have its table. These machines were the noisiest yet: the median one had up to 20% of its time stolen, and the worst up to 53%. Every sum was right.

| Target | Measured | |
| --- | --- | --- |
| Six machines: 1.03 in each run, and no late call | 1.21, 1.23, 1.10, with 3 late. That is 28% to 61% of what CUBIC loses. `fair` loses as much as CUBIC, so the weights do it. | Missed |
| A lone call there: 1.05 of TCP's | 1.02, 1.26, 1.11 | Missed |
| Beside endless CUBIC: 1.1 of its iteration, and no late call | 1.65 to 1.81, and all late | Missed |
| 32 machines: a third of TCP's loss, and no late call | 94% to 131% of it, and 1.8% late | Missed |
| Bystanders of faults keep the bound | Four of the six late calls were of jobs on the frozen or cut machine. One was a relaunched job's first, and one came 13 s after the kill. | Missed by two calls |
| Settled again within 20 iterations | They never settled: spans of 5 s ran at 1.34 to 1.77. | Missed |

So the run of many jobs on 128 machines was not made. Nor does one machine reproduce the loss on 32, since the rig's stolen hosts keep their link's rate.

**Where the time goes,** in the three runs of each. The limit is a host's bytes at its cap: 120 ms on six machines, and 300 ms on 32. Times are medians in limits.

| | Six | CUBIC | Rings of 8 on 32 | CUBIC |
| --- | --- | --- | --- | --- |
| Half of the ranks have finished | 1.31 to 1.75 | 2.35 to 2.72 | 2.47 to 3.11 | 2.42 to 2.76 |
| 90% | 1.36 to 1.79 | 2.49 to 2.87 | 2.49 to 3.14 | 2.57 to 2.91 |
| The last | 1.38 to 1.81 | 2.57 to 3.01 | 2.52 to 3.17 | 2.65 to 3.00 |
| The first call | 3.6 to 10.8 | 3.5 to 3.9 | 3.6 to 6.4 | 3.1 to 4.2 |
| The slowest 1% of iterations, as a slowdown | 1.23 to 1.65 | 1.63 to 1.77 | 1.90 to 2.11 | 1.75 to 1.76 |
| Cores in use, of 4 | 0.26 | 0.10 | 0.22 | 0.08 |

There is no long tail, and the processors are idle. On 32 machines a call takes nearly three limits because three rings still share each link. [Hosts that stall](hosts-that-stall.md) says what stands in the way.

### Beside TCP

This is worse than release 0.5 in the mean, although that had a first call of 75 limits. A trace shows why. TCP's bunches read as noise, so the level is 14 ms, and its queue of 30 ms looks like a usual one. The flows hardly ever compete.
They open at 15 Mbit/s with a low weight, and never measure a peak above about 60, for an equal share of 67. And each of the ring's ten steps waits in that queue.

| [Attempt](alternatives/least-weight-beside-tcp.patch), one run each | Slowdown |
| --- | --- |
| None | 3.31 |
| A pace of up to 2.5 times the peak, for 1.3 | 3.19 |
| 2.3 times, and a least weight of 0.5 | 3.00 |
| 3.3 times, and a least weight of 2 | 2.37 |

All calls stayed late. The last would end the turns unless it held only beside TCP. A whole burst without a short queue might show that: it was common there, and hardly came among our own jobs. That was not built.
