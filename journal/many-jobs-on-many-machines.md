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
