# Why real groups did not take turns

**The problem.** The law was tuned on the lab's workers, which queue a whole burst on one flow. A group queues a call step by step, on several flows.
[On 32 machines](law-between-machines.md), three rings on each host ran at 1.45 to 1.53, no better than CUBIC. And two jobs of all-to-alls locked together in every second start.

`bench/groups/wide_jobs` plays those rings with real groups in the simulator. It gave 1.41 and 1.40, and **1.37 with no noise at all**, where the central order gives 1.003 to 1.10. So the hosts were not the cause.
Figures are slowdowns in the second half of a run, on seeds that were used in tuning. One run of the dealt rings varies from 1.03 to 1.35, and the law changed between sections.

## Rings

| Fault | Cure | Three rings of 24, one seed | Twelve dealt rings of 8 |
| --- | --- | --- | --- |
| | None | 1.45 | 1.33 |
| Each step of a wide ring is under a tenth of its first hop, so it counted as part of the opening. Every follower had the opening's floor of 9 for half of its burst. The learner also cut calls at their waits. | The group states each call's size, and the tracker takes it whole. | 1.16 | 1.15 to 1.2 |
| A grid's second level began at a progress of zero, so the ring yielded to it by a factor of 100. | A flow begins where its endpoint stands. | No gain alone | |
| That level sent alone with a tenth of a bid. | On a long path, each level has a bid. | 1.03, with the row above and a whole bid for each flow | |

With recorded noise, rings of 32 ran at 1.35 with either of the last two cures, and at 1.20 with both. A whole bid for each flow gave 1.41 there, so a level's flows divide one.
On a short path the parts stay as they were, since the later levels of a whole rack meet on its uplink.

After these, [shared progress](job-progress.md) and a better measure of the noise, nine dealt rings ran at 1.10 on six noisy seeds. A lone one runs at about 1.04.

**The lead is not the loss.** A ring's median weight is about a twentieth of its slowest flow's, which looked like a fault. But those ranks have slack.

| The lead, on those six seeds | Slowdown |
| --- | --- |
| **As it is, with a slope of 22** | **1.10** |
| A slope of 8, and of 44 | 1.12, 1.16 |
| Ignored up to one hop's worth | 1.20 |
| Ignored up to 0.7 of its recent mean | 1.18 |
| At most 0.1 in place of 0.22 | 1.16 |

**A ring waited for itself.** A ring of small calls is slow behind a short queue, which `Deference` took for a queue for each host. Each rank then waited at its own moments, and the others took that for a busy link.
Such a job ran at 1.6 to 1.8 with the link to itself. A flow that runs out of data now proves nothing, and the worst of 16 seeds went from 1.70 to 1.33.

## All-to-alls

Each of 16 flows has about one packet in flight, so they scatter by a third of the burst. Nearly all then lead the slowest, and the leader's logarithm of weight fell by 3.5 along its burst. Its follower, whose flows had not scattered yet, outbid it.

| Change, each alone | Starts that do not settle |
| --- | --- |
| None | 13 of 28 |
| No lead, and a slope of 10 | 12 of 12, and 2 of 12 |
| No floor | 7 of 12 |
| A slope that falls for bursts of few round trips | 3 of 16 |
| An ack for every packet | 3 of 16 |
| An aim that may fall below zero | 2 of 12 |
| A share that rises by at most a third in a round trip | None of 32, but a lone wide exchange took a sixth longer. |
| **The lead counts from 0.7 of the usual one, and flows behind that gain** | **2 of 60** |

With 9,000-byte packets at 2.5 Gbit/s, only the last helped. Eight hosts of two ranks, with 16 packets for each flow, still run at 1.5.

## A job that has shrunk

Its period is 5.7 ms shorter than its neighbours', so it must lose that much whenever it has caught up. It loses 9.8 ms. Such a collision lasts three round trips, since a packet takes 0.3 ms there and the queue overshoots both targets.
An opening at a quarter of the rate, an aim below zero, three times the level and no growth in the first round trips left at least 8.6 ms, and the first two each broke another test.
Over 40 seeds, bursts 6 to 10 after the change lose 6.9 ms against `fair`'s 18.7. But sets of five seeds gave `fair` anything from 3.7 to 39 ms, and perfect turns would not halve the least of them. So its test makes the same checks over 30 seeds, which include the earlier five.
