# The faults of the flow's loop

**The problem.** The [one law](one-law.md) failed 54 tests, many of them narrowly, and those came and went with any change. Searches of its constants had only traded them.
So each fault here was found in a trace of one failing case, and was cured at its cause. Figures are simulated, on seeds that were used in tuning, and the weights and the guard changed between sections. Compare only within a row.

## What each change gained by itself

| Fault | How it showed | Cure | Without it | With it |
| --- | --- | --- | --- | --- |
| A burst trusted its first price, and its aim had no lower limit. | Under FSDP the queue swung between 0 and 6 ms, and the jobs lost more than under `fair`. | The shift grows over six round trips, and the aim is at least zero. | 83 ms lost in an iteration, and 174 in an overload | 74 and 155. `fair` loses 80 and 157. |
| A flow's own ramps counted as noise. | Noise raised the level, which made the ramps longer. Flows on one link had levels of 1 to 2 ms, and their weights did nothing. | Only spikes above the least delay on both sides count, 3.2 times. | Blocking calls lose 50 ms. | 32 ms, with the lower ceiling below |
| That noise lengthened the filter of the queue. | At 400 Gbit/s the filter outlasted the round trip, the loop swung, and the noise grew. | The filter takes half of it, and the span of the spikes none. | One seed of `measured-rings` at 1.27 | 1.006 |
| The ceiling rose whenever the queue was below the target. | A lone job's steps went at 3.3 times the link's rate. | It rises only without a queue, and only while the application fills the pace. | Blocking calls lose 29 ms. | 26 ms |
| A shaper's bucket became the peak. | On real sockets the peak read 3 to 7 times the link's rate, for good. | A span must begin behind a queue, or outlast a bucket. | | The peak is right on that rig. |
| No drain emptied the queue. | The flow deducts 74 µs from the delay, so a drain to zero left that much. | It aims below zero. | A latecomer's slowdown is 0.3 to 0.8 from its share's. | 0.01 to 0.04 |
| A drain's dip entered the price. | The queue overshot by half after each drain. | The price stands still until the queue has refilled. | | No overshoot |
| A flow deducted all of its own batch. | A fast flow has larger batches, so it read 200 µs less than its starved neighbour. | Behind a standing queue it deducts a quarter. | `long-trip` 1.104, and a burst of `greedy` at 2.6 shares | 1.087, and 1.5 |
| Amid loss, the pace counted as sent. | In an incast of 1,000, flows kept 10 Gbit/s behind a full buffer for 5 ms. | The share is at most twice what arrives, amid loss and in the first window. | 21% lost | 9% |
| A flow that had yielded came back too slowly. | The link idled for 2 to 3 ms after each turn, and an incast's last flow took 5 ms. | It opens again when the queue is gone. | First bursts of incasts at 1.56 and 1.59 shares | 1.03 and 1.25, with the row above |
| The start grew 1.5 times in a round trip, and began anew in each burst. | A second call on 20 ms opened at half of the pace that the first had reached. | It doubles, and goes on until it has met a queue. | 67 ms | 55 by going on, and under 50 with both |
| Flows swung against each other. | Under `fair`, the first of two flows kept 4% more. | The loop's gain is 0.5 in place of 0.6. | An offset grows by 3.5 ms. | 1.6 ms |
| The rate alone took spans of 256 KB and four round trips. | A burst of 750 KB measured 65 Mbit/s on a link of 200, so its floor came late. | Slow links use shorter spans. | 41 bursts late on 40 seeds of busy hosts | 14 |
| The level was too low for real hosts. | Between machines, 2.5 times the level took a lone call from 146 to 130 ms. | Heavy noise counts up to 2.5 times more. | `tcp-vm` 1.33, with 12% late | 1.27 and 6%, but noisy rows lose 1% of their packets |
| A flow that had sent ahead made room too slowly. | Its round trip held 5 ms of its own bytes, and it deducted half of a batch that made no queue. A short burst beside it lost its first 25 ms. | It halves its pace for two round trips, and deducts only what its NIC's rate explains. | 45 bursts late on 120 seeds of busy hosts | 15 by the deduction and a first window that is held only behind a queue, 10 with the halving, and 7 with a first rate that takes 256 KB |
| An old price held a flow back. | After a drain, a flow aimed at zero for 13 ms behind a queue far below its target. | Once the queue has refilled, the price counts for at most 1.5 times it. | FSDP loses 80 ms. | 73 ms, when that held during the refill too |
| A burst of under 16 packets kept a low peak. | After one pause of its process, such a job took 195 ms for good. | It opens blind again if it meets no queue. | 195 ms | 15 ms |
| The peak never fell. | After a link slowed from 500 to 20 Mbit/s, flows took each other for TCP, and claimed half of the old rate for good. | Spans that lose over 12% behind a queue lower it. Later that had to wait for 0.8 s, or jobs beside TCP were late. | 47% to 63% dropped | 1% to 5% |

The flows' own swings are 5 to 9 times their spikes, and the noise of recorded machines only 2 to 3 times. That is why spikes tell the two apart.
On traces from real machines the new measure reads 0.3 to 0.7 ms, where the old one read 0.2 to 0.4.

## What failed

| Attempt | Result |
| --- | --- |
| A shift that shrinks with the queue's part of the round trip | It cured FSDP too, but `crowd` went from 1.05 to 1.17. A crowd's queue is long, and its shares must still move. |
| Counting no more than a window as sent between two acks | FSDP lost 86 ms for 80, and a lone job slowed down. The pace's fiction is what keeps a share through a collective's waits. |
| Smoothing over at least two samples | It damps slow flows, but they come back later: 94 ms for 86. |
| A share that cannot rise above the target | An incast's last flow took 1.9 shares. |
| Sending a short collective at once | 115 ms for 83. Its acks wait behind the next job's bytes. |
| Spikes at their own size | `vm-caps` went from 1.08 to 1.24. Half of the real noise is in longer humps. |
| At least four samples on each side of a spike | A starved flow reads a quarter of its neighbour's noise, and this should have cured that. It read the queue's humps instead, and `unlike` had 1.8% of its bursts late, for 0.03%. |
| A quiet level of 3.5 to 7 timer grains | Real DDP jobs went from 1.07 to 1.02. But short buffers overflowed: with 7, `unlike` had 3% late, and with 3.5, five tests failed. |
| Sending ahead only behind a low price, or 10 to 40 ms after a queue | No fewer late bursts on busy hosts, and four jobs there ran at 1.065. Never sending ahead left 1 late on 80 seeds, but slows a lone job by 15%. |
| Not counting a neighbour's packets as noise, up to 2,500 bytes | It keeps the bound beside a restless job at 100 Mbit/s, but `vm-caps` went from 1.028 to 1.088. With 1,500 bytes it is at 1.037, but a starved flow then deducts more than a fast one, and five tests fail. |
| [Drains that allow two timer grains more](alternatives/drains-allow-for-uneven-hosts.patch) | On real sockets it ends false contests among DDP jobs, which run at 1.04 to 1.06 for 1.06 to 1.08. But a route that grows by less is never found, and 11% of that test's bursts are late. |

**Wrong guesses.** The latecomer's error seemed to come from the floor for its packets' size, and the first flow's 4% from that floor too. Both floors were right.
The first was the drain's depth, and the second is the beat of two exactly paced flows, which a host's jitter would break.

## What is left

- **Short collectives are far from their limit.** In a fluid model, FSDP jobs that go in order lose 30 ms and those that share equally 74. Ours lose about 75, since a burst lasts only a few of its own queues.
- **A short burst beside a flow that sends ahead is late on about one seed in 17,** by up to a tenth of the bound. Its test has 20 seeds, so it can fail after any change.
- **A starved flow still measures less noise,** and a lower rate alone. Both lower its bid.
- **Flows with different peaks drain at different queues.** One that had measured four times the link's rate got 0.6 of its neighbour's share.
