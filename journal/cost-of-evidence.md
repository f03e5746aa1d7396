# What the fixes after 0.4 cost

## The problem

Several fixes replace a guess by evidence, and evidence takes time. A call waits for its acknowledgement again, a collective posts its buffers only once
the signatures agree, and `recv` syncs more often. The fixes stay whatever they cost.

## The figures

Commits 9a5212b5 and d94ac089 ran by turns, four times each, on an idle machine with 32 AMD EPYC cores. Each cell is the range of the runs. The changes were timed only together.

| Case | 0.4 | With the fixes |
| --- | --- | --- |
| Barrier | 0.105 to 0.155 ms | 0.143 to 0.204 ms |
| All-reduce of 4 KB | 0.219 to 0.267 ms | 0.228 to 0.325 ms |
| Passing 4 KB round a ring | 0.112 to 0.230 ms | 0.104 to 0.191 ms |
| All-reduce of 4 MB | 5.96 to 6.59 ms | 7.08 to 7.64 ms |
| A file of 4 KB | 182 to 183 ms | 33 to 37 ms |
| A file of 300 MB | 372 to 403 ms | 250 to 297 ms |
| Four rings at 10 Gbit/s, steady slowdown (8 runs) | 1.018 to 1.045 | 1.018 to 1.029 |
| Their bursts over the bound | 2 of 656 | 1 of 662 |

The collectives are `real_group --ranks 4 --per-host 1 --calls 1000`, the files `bench/interfaces/transfer.py`, and the rings
`bench/kernel/true_rates.py --seconds 6 rings:10` with random seeds.

A barrier sends 6 packets from each rank where it sent 3.7. The large sum is 16% slower. That was not traced. The likeliest cause is that its buffers are posted
only after all signatures have come, and posting each after its own peer's signature would be as safe. Files are faster because `recv` no longer lingers for 150 ms.

The PyTorch backend was timed on a busy machine, with two ranks through shared memory, three times each by turns.

| Case | 0.4 | With the fixes |
| --- | --- | --- |
| A sum of 4 floats | 29 to 39 µs | 30 to 47 µs |
| `all_gather_object` | 183 to 374 µs | 266 to 500 µs |
| A tiny sparse sum | 141 to 165 µs | 210 to 421 µs |
| A step with the fp16 hook | 6.3 to 7.0 ms | 7.1 to 7.6 ms |

Each durable `receive` now reads a clock, and a receiver with shards takes a lock for each timed batch. Neither showed in three runs each of 9a5212b5 and 0750faa9 on the idle machine.

| Case | 0.4 | With the fixes |
| --- | --- | --- |
| `datapath_bench throughput`, durable | 47.5 to 56.7 Gbit/s | 53.9 to 58.0 Gbit/s |
| The same with messages of 1 KB | 2.6 to 3.0 Gbit/s | 2.8 to 3.2 Gbit/s |
| `shards_bench --cores 9 --shards 0 --size 300MB` | 34.9 to 37.1 Gbit/s | 34.8 to 38.5 Gbit/s |

The fixes to NICs and to NCCL's classes touch the send path. Commits 9a5212b5 and 94ef9b72 ran by turns, three times each. Plain TCP varied from 26 to 47 Gbit/s in those runs, so they show only that no cost is large.

| `datapath_bench throughput`, the better of two rounds | 0.4 | With the fixes |
| --- | --- | --- |
| One lane | 17.9 to 21.8 Gbit/s | 16.4 to 21.0 Gbit/s |
| Three lanes | 34.5 to 45.2 Gbit/s | 38.8 to 47.6 Gbit/s |
| Three lanes, durable | 28.0 to 35.6 Gbit/s | 35.0 to 39.8 Gbit/s |

After the later fixes to the law and to the calls' signatures, commits 9a5212b5 and 160b5b6d ran by turns, three times each. The barrier and PyTorch's small messages were not timed again.

| Four rings at 10 Gbit/s | 0.4 | With the fixes |
| --- | --- | --- |
| Steady slowdown | 1.019 to 1.022 | 1.019 to 1.024 |
| Bursts over the bound | 0 of 249 | 1 of 258 |
| Packets dropped | 3,329 to 5,976 | 2,420 to 2,562 |

## The release

Commits 9a5212b5 and 01e1f9b0 ran by turns, three times each, on the idle machine. The rings had the seeds 801 to 803, and the files were on tmpfs.

| Case | 0.4 | With the fixes |
| --- | --- | --- |
| Four rings at 10 Gbit/s, steady slowdown | 1.022 to 1.035 | 1.021 to 1.026 |
| The same at 25 Gbit/s | 1.068 to 1.212 | 1.074 to 1.083 |
| Their bursts over the bound | 0 of 475 | 0 of 488 |
| Barrier | 0.156 to 0.172 ms | 0.158 to 0.188 ms |
| All-reduce of 4 KB | 0.215 to 0.285 ms | 0.261 to 0.275 ms |
| Passing 4 KB round a ring | 0.107 to 0.162 ms | 0.099 to 0.165 ms |
| All-reduce of 4 MB | 6.47 to 6.94 ms | 6.18 to 6.62 ms |
| A file of 3 KB | 180 to 181 ms | 29 to 31 ms |
| A file of 1 GB | 776 to 854 ms | 706 to 730 ms |

So the large sum is no longer slower. PyTorch ran likewise, on a build with the day's later fixes to the law. [The results](../docs/results.md#collectives) give the commands.

| Four ranks, in ms | 0.4 | With the fixes |
| --- | --- | --- |
| A sum of 4 floats on one host | 0.124 to 0.159 | 0.114 to 0.121 |
| The same between hosts | 0.327 to 0.388 | 0.303 to 0.354 |
| A sum of 4 MB between hosts | 4.34 to 5.98 | 4.73 to 5.29 |
| Any call of 4 KB over a round trip of 10 ms | 10.8 to 10.9 | 16.3 to 16.9 |
| A sum of 4 MB over that | 37.6 to 37.9 | 47.5 to 51.3 |
| An all-gather of 4 MB over that | 24.0 to 24.3 | 29.6 to 29.7 |
| An all-to-all of 4 KB over 2 ms | 2.74 to 2.89 | 3.88 to 4.13 |

**The one clear cost is on long paths.** Each call waits one crossing more for its acknowledgements, and the large sum two, probably for its signatures. Small all-to-alls, which were level with Gloo's, now take 1.3 to 1.5 times as long.
