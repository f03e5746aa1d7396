# Many jobs on many machines

**The question.** Do wide jobs still find their turns when every ring has a noisy host? And does a job's neighbour keep its bound while ranks die, freeze and start again?

One machine cannot answer it. Thirty-two hosts with three jobs each are 96 busy processes, which on 32 cores measure the scheduler. And every release so far passed on one machine, and then failed between machines.
Six machines were too few to hold rings with different neighbours. So the run has 32 machines of four cores, each capped at 200 Mbit/s, with an MTU of 9,000. `bench/machines` plays it.
