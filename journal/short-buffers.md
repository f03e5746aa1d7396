# Fast fabrics with short buffers

**The problem.** From 200 Gbit/s on, a port holds 20 to 100 µs. There the new law [lost three times as many packets as release 0.5](uneven-clusters.md), and had five times as many late bursts.
Rings on two spines ran at 1.26 at their true times, where release 0.5 ran at 1.04. Earlier trials had used a tenth of those times, which hid most of that.

Figures are simulated, on seeds that were used in tuning. "Clusters" are the first quarter of ten generated clusters from 1300 on, at 200 to 800 Gbit/s, with one run of each.
A cell gives the slowdown after the first third, the loss, and the late bursts. Between like builds the slowdown varies by 0.01, and the late bursts by half.

## Four causes

| Cause | How it showed | Cure |
| --- | --- | --- |
| A burst's weight rises to 90, which asks for more queue than the port holds. Loss cut it, but that cut fades over 90 round trips, so a cut of 3 took a steady loss of 3%. | Nine tenths of the loss came long after the opening, behind a full buffer. | `ShortBuffer`: a cut that lasts for seconds. |
| A burst of under ten round trips never measures a higher peak. | A job of 1 MB kept 12 Gbit/s on a link of 400, and half of its bursts were late. | Until it has measured one, it may keep in flight what it would send blind. |
| A fast flow hears of a loss up to nine round trips late, and on hashed paths it takes the emptiest for the queue. So it saw heavy loss without a queue. | Nearly every flow believed in a policer, and kept up to 40% of that rate whatever its weight. | No policer while a flow is fast. |
| The check for a longer route waited for four periods, which are 10 ms at 200 Gbit/s. A collision keeps up a queue for 100. | 20 of 64 flows competed from their first burst on. | Its period is at least 18 ms there. |

| Eight rings of 8 on two spines, two seeds, whole run | |
| --- | --- |
| As it was | 1.263, 0.59% |
| Never a policer | 1.152, 0.33% |
| Never a contest | 1.037, 0.07% |
| Neither | 1.018, 0.05% |
| **The last two cures** | **1.019, 0.07%** |
| No contests, and a queue counts for a loss if any packet since has met one | 1.071, 0.11% |

## What the buffer needs

These rows lower every flow's weight by a fixed amount, which shows what any rule could gain.

| Clusters | |
| --- | --- |
| Release 0.5 | 1.197, 1.00%, 43 |
| The law as it was | 1.206, 2.63%, 181 |
| A cut of 3, with no policers and no bad cables | 1.179, 1.19%, 111 |
| That, and departures smoothed over 40 µs in place of 16 | 1.167, 1.01%, 96 |
| That cut, and an aim that is 8 µs lower | 1.183, 0.99%, 80 |
| That cut, and opening again only after five empty round trips | 1.172, 1.11%, 105 |
| That cut, and a fifth of the growth behind an empty queue | 1.203, 0.96%, 146 |
| That cut, and half the loop's gain, no shift, or a tighter window | No gain |
| The first four together, with the cure for tiny bursts | 1.163, 0.95%, 63 |
| The same with a cut of 4.5 | 1.178, 0.68%, 15 |

So a lower level does half of it. The hosts' jitter is as long as such a buffer, and the rest of the loss comes from the loop answering that.

## Finding the cut

No curve that is the same for all flows can do it. A weight of 400 on 400 Gbit/s pays the same price as one of 1 on 1 Gbit/s, which needs its 190 µs. And a curve by the flow's own peak would favour slower NICs. Only loss tells the buffer.

| Rule | Clusters | Equal jobs on 80 µs | A cable that loses 2%, beside a neighbour |
| --- | --- | --- | --- |
| None | 2.63%, 181 late | 1.007, 1.9% | 1.309, none late |
| Each flow adds up its own loss, to a cut of 5 | 0.8%, 27 late | **1.09**, 0.2% | |
| Up to a limit that follows the longest queue | 0.9%, 28 late | 1.009, 1.1% | 1.325, one late |
| **The same, counting only heavy loss in large windows** | 0.9%, 30 to 34 late | 1.01, 1.1% | 1.315, none late |

Flows that add up their own loss end with different cuts, and equal jobs then lose their order. With the limit, all flows that overflow a port reach about the same one within a burst.
A limit for buffers of up to 450 µs gained nothing on wide rings, though a fixed cut of 1 for all took them from 1.12 to 1.06.

**Wrong guesses.** The extra levels that a fast link gets for its swing were never in use here. And the false policers seemed to cause the clusters' loss, since 90% of it came under that verdict. Without them it fell by a tenth.

## What is left

- **On [fresh clusters](the-gate.md#the-released-law-on-seeds-that-no-tuning-used) the loss fell as here, but the late bursts hardly did.**
- A flow on several trunks meets the sum of their queues, so it takes the buffers for deeper and cuts less.
- A tiny job's first burst opens with five packets, and is late by up to ten times.
- The flows on a buffer of 80 µs still lose 1%.
