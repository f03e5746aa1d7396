# Shards against the machine's limit

## The problem

One rank carried about 43 Gbit/s each way on 9 cores, where the aim is 100. The NCCL plugin ran at half its rate in 4 of 15 runs on six cores.

Figures are Gbit/s each way at an MTU of 9,000, on a Zen 5 virtual machine with 32 cores that holds both hosts. Runs on more than four cores a host shared those cores with
compilers. The same build gave 44 and 68 within ten minutes, so only neighbours compare. A cache line's round trip between two of its cores takes 94 or 440 ns.

## The limit

`shards_bench` now also exchanges batches over UDP with no protocol, with and without the cipher. These are medians of three rounds in one run each, before the changes to dealing below.

| A host | TCP | Bare UDP | With the cipher | Taketurns |
| --- | --- | --- | --- | --- |
| One rank on 4 idle cores | 45 | 54 | 45 | 39 |
| One rank on 9 cores | 79 | 90 | 78 | 47 |
| Five ranks on 10 cores | 80 | 82 | 70 | 60 |

So nothing reached 100 on 9 cores in these runs. Where a rank has few cores, the transport has 0.86 of the limit. With shards it has 0.6.

## What was found

A profile was flat. Plotting each thread's samples against time showed the first two of these.

| Finding | Change | Gain alone |
| --- | --- | --- |
| In 4 of 10 runs with eight shards, a direction never left the home. The next attempt had fallen due at one end before it named its stripes, so the names differed. | An attempt keeps its names. | Runs in which neither direction was dealt made 46 and 53. Those in which both were made 47 to 68, and mostly about 61. |
| Lanes idled for 5 to 8 ms between calls of 40 ms, while the home posted each chunk by itself. | `PostBatches` | None shown: 65, 63 and 68 before, and 58, 58 and 72 after. |
| Lanes kept off the cores of their own shard only, and serving threads never moved. | `claim_core` covers the process. | None shown on four cores: 33, 29 and 38 before, and 29, 31 and 34 after, together with the next row. |
| The end of each of the plugin's slices cut its batch short. | Padding may precede a packet. | With slices of 128 KB, a system call sends 42 KB in place of 34, Acks included. The rate stayed within the noise. |

**The plugin's half rate was [explained only later](interface-gaps.md#the-plugins-half-rate).** With the new placement, eight runs on six cores made 40 to 50, and one of 13 with slices of 128 KB on four cores still made 15 in place of about 29.
In normal runs the window was several times what was in flight, and at most 1% of the bytes were copied.

The plugin also has one failure detector now. It lives on the home, and the other shards post to it and read its verdicts from atomics.

## Together

0e447a98 and e3c8fcc8 ran by turns, three times each, on an idle Zen 3 machine with 32 cores. The later commit also holds other work.

| | Before | After | Bare UDP and the cipher |
| --- | --- | --- | --- |
| One rank on 9 cores | 42, 40, 38 | 46, 41, 41 | 54, 52, 55 |
| Eight ranks on 16 cores | 62, 61, 59 | 63, 61, 57 | 68, 67, 72 |
| The plugin on 6 cores | 37, 40, 28, 35, 39, 37 | 35, 44, 28, 36, 32, 32 | |
| The same with slices of 128 KB | 26, 23, 16 | 35, 23, 15 | |
| One lane over one TCP flow | 0.52, 0.46, 0.48 | 0.46, 0.49, 0.56 | |

**No median left the old range.** The old build did not fall to half rate with large slices here, and both builds did with small ones, so the guess about placement is unconfirmed.
With two shards forced on four cores of Zen 5, the plugin made 37, 40 and 39 before, and 35, 39 and 36 after, which may be a small loss.

[The test of polling's share](alternatives/polling-share-test.patch) passed on its one seed at e3c8fcc8. A host that polls got 0.97 and 1.12 of a sleeper's bytes, and shards got 0.86 to 1.26 of a plain endpoint's.
Single orders of starting gave 0.76 to 1.50. The cause of its earlier 0.65 was not found, and the limit of 1.4 stands.

## Tried, and not built

**A smaller window toward a receiver that is behind.** Each shard had about 10 MB in flight, which no cache holds. A fixed cap on three shards gave:

| Cap | None | 2.5 MB | 1.5 MB | 1 MB | 0.6 MB |
| --- | --- | --- | --- | --- | --- |
| Gbit/s | 46, 44 | 54 | 54 | 44 | 43 |

A fixed cap would throttle long paths and busy hosts. The next step is to cap only what stands in the receiver's socket while that receiver runs.

**One lane** made 0.69, 0.76, 0.76 and 0.91 of one TCP flow in four runs, and 8e6626ed made 0.58 and 0.76. No regression could be told from that noise.

**A rank at 1 Gbit/s** spends 88 ms of CPU on an all-reduce of 30 MB, with 865 wake-ups and 1,670 sends. Exchanging as much over TCP takes 28 ms and about 870 sends.
Nearing that needs batches of about a millisecond, while the control law's queue at that rate is 0.13 ms. That was not tried.
