# The new law between real machines

**The question.** Does the law that is to replace release 0.5's take turns between real machines, with no settings and no late call, and does it keep its share beside endless CUBIC?
Where does the rest of a call's time go?

One machine cannot answer it. Release 0.5 passed there, and then starved one job in three between capped virtual machines. The rig on one machine replays recorded delays, but they do not grow with the load as a tunnel's do,
its hosts share a clock, and its caps are our own. The new law already passes on that rig, except beside TCP.

The run has six machines of four cores, each capped at 200 Mbit/s, with an MTU of 9,000. A ring waits for its noisiest host, and among six there is usually one whose time is stolen.

## The answer: nobody starves, but with stolen cores it loses to CUBIC

Each job is a group of all six machines. It sums 1.8 MB and computes for 300 ms, and every sum was right. CUBIC's ring is pipelined, and neither encrypts nor ends with a barrier.
The contenders ran by turns, three times. **These machines were far noisier than those on which the prototype took its turns:** the worst one had 3% to 36% of its time stolen in each run, against at most 2% then.
The build had an early version of the contest with TCP, and a loop gain of 1. Cells give one figure for each run.

| Case | Contender | Call in the second half, ms | Worst job's iteration in the second half, ms | Longest call, ms | Calls over the bound | Most time stolen |
| --- | --- | --- | --- | --- | --- | --- |
| A lone job | The new law | 169, 205, 226 | 467, 518, 514 | 352 | 7 of 36 | 5%, 9%, 14% |
| | CUBIC | 129, 135, 147 | 428, 438, 445 | 181 | None | 3%, 6%, 8% |
| Three jobs | The new law | 259, 225, 254 | 565, 532, 560 | 581 | **None of 270** | 22%, 18%, 32% |
| | Its `fair` | 304, 193, 244 | 607, 498, 550 | 691 | 1 | 18%, 13%, 27% |
| | Release 0.5 | 437, 368, 473 | 804, 709, 831 | 2,261 | 38 | 20%, 14%, 25% |
| | CUBIC | 157, 169, 275 | 464, 482, 599 | 590 | None | 12%, 16%, 23% |
| Two jobs of half the size, beside endless CUBIC | The new law | 549, 556, 408 | 883, 927, 842 | 1,214 | 100 of 112 | 21%, 36%, 24% |
| | CUBIC | 386, 343, 381 | 718, 648, 692 | 788 | 111 of 120 | 18%, 30%, 23% |

A lone job's calls leave out only the first three. The endless ring kept about four fifths of the link beside either.

So the new law ends release 0.5's starvation, and takes 29% off its iteration. It misses every target: three jobs run at 1.26 to 1.34 times the ideal iteration, a lone call takes 1.3 to 1.5 times CUBIC's, and beside CUBIC an iteration takes 1.2 to 1.4 times as long.
More time is stolen under it than under CUBIC in each pair of runs, perhaps because its threads wake more often.

## Where the time goes

**The limit** is 121 ms a call: each machine sends 3.0 MB and 1.2% of headers at 200 Mbit/s. With perfect turns, three jobs reach that too, since their load is 86%.
A call has one phase that the program can see. Its times are the medians over the same calls as above, from each machine's own start.

| | A lone job | CUBIC | Three jobs | CUBIC |
| --- | --- | --- | --- | --- |
| Half of the machines have finished, ms | 183 | 134 | 237 | 165 |
| Five of the six | 184 | 138 | 241 | 177 |
| The last | 184 | 138 | 244 | 182 |
| The last, over the limit | 1.52 | 1.14 | 2.02 | 1.50 |
| The last, in the slowest tenth of the calls | 265 | 171 | 331 | 338 |
| Processor time of the process, as a part of the call | 20% | 13% | 17% | 10% |

**There is no long tail among machines,** and each is last about equally often, since a ring and its barrier make all wait for the slowest. The time is lost before that.
One more run of each case sampled each machine's busiest flow every 3 ms during its calls. Nothing was on disk, and under 0.01% was sent again.

| Part of the call, over the six machines | A lone job | Three jobs |
| --- | --- | --- |
| Sending behind no queue | 15% to 24% | 17% to 21% |
| Sending at the rate that a delay allows | 14% to 46% | 37% to 44% |
| Nothing to send: waiting for another machine's data, or for the barrier | 30% to 67% | 37% to 46% |
| Waiting for the receiver's window | None | None |

That flow carries four fifths of the bytes, so 20 points of the waiting are the plan's second level at work. In the lone job, the machine with 16% of its time stolen waited least, and the two with about 1% waited most.
So **machines mostly wait, for the one whose core is gone.**

**Only a part of that is the law.** In single runs of an earlier build, a lone call took 242 ms, against CUBIC's 140.

| Change | Lone call, ms |
| --- | --- |
| 3.7 times the level | 211 |
| 22 times the level | 206 |
| 15 noises taken off the queue | 203 |
| `fair`, whose weight is 1 from the start, and which opens at its full rate | 178 |

The level therefore went from 7.5 to 11 noises before the runs above. The rest probably belongs to the plan. Six hosts form a grid of 3 by 2, whose levels depend on each other, so each stall empties the pipe. On four of the machines, which form one ring, a lone call took 167 ms against CUBIC's 142, in one run.

## What to try next

1. Play one ring of six in place of the grid, with more segments in flight, so that a stolen core stalls only its own hop.
2. Open at the full rate, and with a weight near 1, while a job has met no other.
3. Record the stalls of such a machine, and replay them in `bench/noisy_path`, whose stolen cores are kinder than these.

## A second question: why does a lone call lose?

The rig's lone call is within a few percent of CUBIC's, so one machine does not show this loss. Is it the plan, the opening, the level or the window?
Six machines of the same kind play each change by itself, by turns with CUBIC, and record every ack, so that the rig can be made to show it.

Two runs of each, in ms a call: CUBIC 127 and 128, the grid of 3 by 2 203 and 200, one ring 154 and 177, the ring with 3.6 times the level 143 and 138. A full opening (154, 178) and a longer window (176, 160) gained nothing.
The records showed three causes. A lone flow spent 15% to 40% of its time in drains. The noise read 0.15 to 0.35 ms, where the mean stall by its length was 0.8 to 1.9 ms.
And a flow that waited for its neighbour counted its pace as sent, so its share read 700 Mbit/s on a link of 200. Three jobs took 500 and 550 ms an iteration, against CUBIC's 443 and 483. Beside endless CUBIC they did not finish in time.

The same run follows each cure, since the rig showed none of these.

### After the first cures

These six machines were quiet, and all calls took one ring. Cells give two runs, in ms.

| | A lone call | Three jobs: the worst one's iteration |
| --- | --- | --- |
| CUBIC | 126, 123 | 435, 432 |
| The law | 146, 133 | 445, 437 |
| Without drains | 131, 141 | 434, 450 |
| With 2.5 times the level | 130, 132 | 434, 437 |

The level therefore went from 11 noises to 20. Beside endless CUBIC an iteration took 925 ms or more, against CUBIC's 617 and 649. The flows sat at 1.3 times a peak of 35 Mbit/s, which never grew behind TCP's queue.
And TCP's bursts read as 2 to 7 ms of noise, so that five hosts of six never competed.

### The law as it stands

This is [the patch](before-the-landing.md), but for a line about policers, on a fourth set of machines. The old law ran with its own plans. The contenders ran by turns, and cells give one figure for each run.
A job beside TCP sums half as much. Iterations are the worst job's mean in the second half, and the ideal one is 421 ms.

| Case | Contender | Call, ms | Iteration, ms | Longest call, ms | Calls over the bound | Most time stolen |
| --- | --- | --- | --- | --- | --- | --- |
| A lone job | The new law | 132, 170, 156 | 430, 472, 456 | 345 | 2 of 48 | 0%, 9%, 7% |
| | CUBIC | 125, 148, 139 | 427, 448, 440 | 226 | None | 0%, 6%, 8% |
| Three jobs | The new law | 146, 203, 243 | 447, 507, 547 | 511 | **None of 270** | 7%, 17%, 17% |
| | The old law | 385, 498, 374 | 733, 847, 722 | 1,217 | 37 | 6%, 25%, 20% |
| | CUBIC | 161, 147, 224 | 468, 449, 528 | 512 | None | 20%, 10%, 17% |
| Two jobs beside endless CUBIC | The new law | 548, 485, 476 | 884, 806, 777 | 928 | All 120 | 15%, 34%, 8% |
| | The old law | 627, 764 | 943, 1,104, and one run did not end in time | 9,232 | 79 of 80 | 13%, 28% |
| | CUBIC | 319, 364, 355 | 634, 668, 669 | 863 | 99 of 120 | 2%, 24%, 15% |

The bound beside TCP is taken as 322 ms, which CUBIC's own jobs mostly miss too.

So it is far better than the old law in both shared cases, and about level with CUBIC among its own jobs. It meets no target. Three jobs run at 1.06 to 1.30 times the ideal, for 1.03. A lone call takes 1.06 to 1.15 times CUBIC's, for 1.05.
Beside CUBIC an iteration takes 1.16 to 1.39 times as long, for 1.1. CUBIC's three jobs find their turns here by themselves, so to beat it the lone call must first be as fast.
