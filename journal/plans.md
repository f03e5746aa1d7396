# Plans that know the hosts

## The problem

Every large collective was one ring or chain through all ranks. A simulated 4 MB all-reduce on 1,024 ranks took 10.5 times its limit, and a 250 KB
broadcast on 256 took 129 times. An all-to-all sent blocks of up to 32 KiB as urgent data, with no congestion control at all.

Figures here are times over the limit in `simulated_group`, with 8 ranks behind each 25 Gbit/s NIC and a round trip of 0.1 ms, unless they say otherwise. They are single runs.
The closing barrier and the control law were rewritten meanwhile, so compare only within a table. [The manual](../docs/internals/algorithms.md) describes what was built.

## One construction for every size of group

A prototype's grid needed equal hosts and a number of them with small factors. Instead, each block has a number on each level, and each row deals
the numbers round its members, beginning with its own. That gives every block a tree of holders in any nesting of unequal rows, and each rank can work its part out alone.
It costs 8 and 9% more bytes on the busiest NIC with 31 and 17 hosts.

A ring and a direct exchange add in the same order, so a measurement may choose between them. That moved the laying out of steps from the call to after the join.
The test that plays one sum on several paths caught the first draft, which let the path choose the number of segments. Segments move an all-reduce's block edges, and so its bits.

We never sum a row by halving, and know no racks. Direct rows of 8 in two racks would put 2.3 times a ring's bytes on the spine, so the first level is the longest ring that hides its hops.
A rack that two such rings share still carries twice a single ring's bytes.

| 64 ranks, with the same barrier and law | One ring or chain | Rows and trees |
| --- | --- | --- |
| Reduce-scatter, 4 KB | 16.0 | 7.0 |
| All-reduce, 250 KB | 8.5 | 3.2 |
| All-reduce, 4 MB | 1.75 | 1.52 |
| Broadcast, 250 KB | 37.7 | 4.8 |
| Broadcast, 4 MB | 4.1 | 1.7 |

## Who sends for a host

**Wrong guess:** that every rank could send its own part with its part of one bid. The shares were right, 0.47 to 0.52 of an uplink beside a plain ring.
But two equal jobs never found their turns. These are slowdowns in `mixed_plans`, where `fair` has 1.40:

| Design | 4 ranks a host | 8 ranks a host | The latter alone, in ms |
| --- | --- | --- | --- |
| One ring through all ranks | 1.01 | 1.00 | 49 |
| Every rank sends its part | 1.31 | 1.39 | 29 |
| and counts its solo time by its best burst, not its peak rate | 1.32 | 1.32 | 29 |
| or hears the progress of its host's other ranks (`alternatives/progress-through-shared-memory.patch`) | 1.27 | 1.35 | 29 |
| or both | 1.05 | 1.17 | 29 |
| **One rank sends for each NIC** | **1.00** | **1.01** | **27** |

A split flow peaks at the whole link's rate, so it takes its burst for short and overdue. And the job's endpoints take turns with each other, and not with the other job.
The gateway costs a copy: on 128 ranks, a 4 MB reduce-scatter went from 1.20 to 1.44, and an all-reduce from 1.36 to 1.33. It also puts a host's encryption in one process, so above
40 Gbit/s every rank sends, and turns are weaker. That limit is reasoned from the rate of a few lanes, and was not measured.

An all-to-all still leaves from every rank, and two equal ones with 4 ranks a host take no turns: 1.38 in the simulator and 1.37 on real sockets, where the last release had 1.36.
The two remedies above reached 1.21 at best. A gateway would cure it, and would cut the sessions 64-fold. It must first learn its ranks' block sizes, so a plan would need two stages.

## The all-to-all's budget

| Bytes in flight for each NIC; 256 ranks, 4 MB, a buffer of 0.5 ms | Even | Uneven experts |
| --- | --- | --- |
| **Two round trips and a quarter of the buffer** | 1.14 | 1.23 |
| 1.25 round trips and an eighth | 1.12 | 1.33 |
| 1.5 round trips | 1.13 | 1.40 |

The part for the buffer keeps the budget from starving the job behind other jobs' queue. Spreading each host's ranks over the other hosts gained nothing on
a plain shift (1.19 against 1.16 on 96 ranks). We kept it because it does not depend on the ranks keeping pace.
We first spared up to 16 flows the budget. Those then took 0.91 of an uplink beside a ring, whatever their bids, and take 0.52 with it. So the limit is 8.
An all-to-all from two hosts in each rack takes 0.69, and one from four 0.76, since each host has a bid.

## Scratch memory

A step's buffer lives until its last reader is done. A fast level could run ahead of a slow one without bound, and a plain cap could deadlock. So steps have rounds that
all ranks count alike, and the cap of 64 MB spares a rank's earliest unfinished round. The tests run every plan with a cap of zero.
Below the cap, a reduce-scatter can stage as much as its whole input. So 25 MB on 1,024 ranks needs over 30 GB, and we ran those 128 hosts with fewer ranks each.

## Small calls

Rows of 8 saved a hop, but on real sockets with no delay a 4 KB all-reduce on 8 hosts took 0.52 to 0.71 ms, against 0.42 to 0.49 by doubling. Sums now use rows of 4.

## Long paths

What is left there is mostly the control law's. In the simulator, at 2 Gbit/s with no stated rate, a lone flow moves 25 MB over a round trip of 10 ms in 1.11 times the limit,
a ring of four in 1.5 times, and a direct exchange in 1.6 to 2.0.

- Each flow of a direct exchange learns the whole NIC's rate, and at 50 ms they lose 10 to 30% of their packets. Pacing them by the endpoint's peak (`alternatives/learned-nic-rate.patch`)
  halved the loss at 25 MB, and gained little time there. A draft that paced from the start, and allowed for more noise, took the all-gather from 3.9 to 1.9, but slowed a 250 KB all-reduce from 3.8 to 4.5. That is the next thing to try.
- Three such flows counted as a fast path, and opened at the mean rate of a "last burst" that was mostly idle time. A 4 MB all-gather then took 82 ms in place of 29.
- Always using the ring is faster at 25 MB, and takes up to twice as long at 250 KB.

## What did not yield

`ranks-behind-one-nic-miss-the-bound` has 2 to 20 of 20 bursts late, from one round to the next. Acks share the reverse queue, so the large workers' windows grow with it and hold both queues full.
The smallest opens with two packets, and needs five round trips of 20 ms. We tried, on 4 to 8 rounds each: a high guess of the rate, opening at the last burst's rate, no window for the
reverse queue, a constant window while that grows, and a cut to the price's rate above 0.6 of the buffer. Only the last looked better, with 1 to 10 late, and its neighbouring settings did not.

Two jobs on the same two hosts take turns on real sockets (`two_jobs.py`: 1.10, against 1.27 under `fair`). On the same three hosts they do not, even as plain rings with one rank each (1.28 against 1.34).
Simulated plain rings of twelve 100 KB calls took turns only in part, with bursts of 1.27 times their time alone.
