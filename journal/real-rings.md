# Turns on real sockets at true rates

Four rings at 10 or 25 Gbit/s with 300 µs of buffer ran at 1.2 to 1.4. With [the lab mended](polled-links.md), traces of each send, ack and loss showed what the simulator lacks:
**a real thread works in passes.** It sends three or four batches of 64 KB, and then reads for 100 µs or more. At 10 Gbit/s the buffer holds only six such batches.

| Cause | How it showed | Change |
| --- | --- | --- |
| A flow took its own clump for a queue. | Its samples averaged 95 to 130 µs while the link was 10% to 20% idle, and its target was 55 to 90. | The price begins one batch later. With 60 µs, four rings went from 1.13–1.18 to 1.04. |
| Chance overflows flattened the weights. | At 2% loss the leader's weight fell from 8 to 2.2, and the follower's, on its floor, from 1.08 to 0.98. They split the link 6:4 and stayed overlapped. | Loss lowers the weight only as far as the bids can have caused it. A cruder form took 1.37 and 1.15 to 1.08 and 1.05. |
| Acks come in bunches. | Flows were paced at 10.5 Gbit/s and sent 7.8. | The window has room for one pass more. That took 1.10 and 1.08 to 1.05 and 1.04. |
| One late reply opened the window by 10 ms. | Windows of 12 MB faced a buffer of 375 KB. | Not on a short buffer. In one pair of runs, drops fell from 7,400 to 2,650, but other pairs showed no gain. |
| A contended ring was held to one lane. | Sending and receiving a batch took 46 of its 50 µs. | All fast flows may use lanes, since they all poll. Alone it gained nothing clear. |
| A flow's first losses passed for a policer. | In about one run in five, a first burst took 550 ms and not 240, under a limit of 0.7 to 2 Gbit/s. | A queue near the learned buffer ends the limit at any rate. |

All but the first row's figures are from single runs of 4 to 6 s on 8 cores of a busy machine. On 32 quiet cores of Zen 3, three runs of each gave these whole-run slowdowns:

| | Lone, 10 Gbit/s | Four, 10 | Lone, 25 | Four, 25 |
| --- | --- | --- | --- | --- |
| The price law, with the first change | 1.016–1.026 | 1.045–1.049 | 1.047–1.115 | 1.064–1.101 |
| With all the changes | 1.015–1.026 | 1.024–1.029 | 1.029–1.051 | 1.050–1.096 |
| With a flow's own wait subtracted, in place of the first | 1.028–1.067 | 1.049–1.053 | 1.024–1.040 | 1.071–1.110 |

On eight seeds of the scorecard's fast rows, the changes moved true-80us from 1.084 to 1.081, true-200us from 1.038 to 1.050, true-1ms from 1.009 to 1.024 and measured-ranks from 1.216 to 1.279.
Like variants differ by up to 0.05 there, so the last may be a real cost.

## What failed

| Idea | Result |
| --- | --- |
| [Subtracting the wait behind a flow's own batches](alternatives/own-wait.patch), at its best rate | It halves the drops, but is slower, as above. |
| Blaming loss only by the target's part of the buffer | Simulated true-200us went from 1.03 to 1.11. |
| Pricing from 1.5 batches, up to a quarter of the buffer | Drops doubled, and four rings ran at 1.10 and 1.28. |
| Batches of 30 µs | Drops halved, for a fifth more CPU and no gain in time. |
| Keeping lanes awake through a fast flow | No gain, once the workload's check had moved. |
| A fixed lead, acks for every batch, or shorter reads | None was clear of the noise. |

## What is still lost

Of a lone burst's 60 ms, headers add 0.4 and handing over its messages up to 0.3. The rest, of 1 to 4 ms at 10 Gbit/s, is idle link while a thread or its peer is away for longer than the queue lasts,
as in a tick or a pause of the virtual machine. A longer queue would cover more of that, but overflows.

**Four rings at 10 Gbit/s still drop 2% to 4% of their batches,** and about 0.2% at 25. Smaller batches while a link is contended are the next thing to try.
At 40 Gbit/s, eight workers with 30 cores among them no longer take turns, and a lone ring at 50 runs at 1.16 to 1.26. The lab's workers use one shard.

## Two sittings before release 0.4

[The results](../docs/results.md#jobs-that-share-a-link) give both. The noisy one came first. Its virtual cores waited 11 to 15 s for the host's in each run of 113 s, and it lacked e4558a1a, as do
the page's shipped scenarios and fault search. Its poor figures might have come from the new law, so the final code then ran by turns against ae241b2c. The cores waited at most 0.3 s in those runs.

| Four rings | 10 Gbit/s | 25 Gbit/s |
| --- | --- | --- |
| ae241b2c | 1.028, 1.036, 1.020 | 1.067, 1.083, 1.100 |
| 35cbac8d | 1.022, 1.025, 1.031 | 1.059, 1.070, 1.097 |

So the new law neither gains nor loses there. The two were not compared on a noisy host.
