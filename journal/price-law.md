# The price law at true rates

This page records a patch for 25 to 800 Gbit/s with no settings, which was built and simulated on 5202ea98. It failed 25 of the 830 tests that were run.
[The law that was merged](merged-price-law.md) grew from it.

## The problem

Release 0.3 misses a target on every generated cluster of [the baseline](true-rate-baseline.md). The prototype there polls, learns the buffer and has a steeper curve,
but still loses 1.9% of packets. Counters in the law showed why. It counted no delay under 35 µs as a queue, and buffers at 800 Gbit/s hold 20 to 50 µs.
So there, three quarters or more of its losses came with no queue that it could see, and went to the policer's logic. On a buffer of 53 µs it aimed at a queue of 74.

The patch is that prototype with seven changes:

| Change | What it does |
| --- | --- |
| Jitter | A fast flow allows for jitter of at most 0.17 of its learned buffer, down to 11 µs. Its level falls from 292 µs to between 139 and 216. A buffer may be as short as 20 µs. |
| NIC | An unknown NIC counts as 1,600 Gbit/s and not 400. A driver's 400 or 800 then counts as stated, which it did not. |
| Opening | A burst opens at half of the last one's mean rate, or up to 1.5 times it if it lasts a few round trips. |
| Start | The first window is sent over a round trip and a grain, and not over 16 grains. Rates are measured over shorter spans once the host polls. |
| Siblings | A flow is fast if its endpoint's flows are so together, as in an all-to-all. |
| Undo | A spurious loss undoes its cut. |
| Gain | Fast flows have the usual gain, which removes a constant. |

## Results

Tuning used clusters 1 to 23, cut to 35% of their length, and the scorecard's seeds 1 to 6. These are clusters 1000 to 1013, at full length and once each.
They had been played under an earlier variant before the change to the jitter was made. A cell gives the whole-run slowdown, the loss and the bursts over the bound.

| Cluster | Central order | Release 0.3 | Prototype | Patch |
| --- | --- | --- | --- | --- |
| 1000: 400 Gbit/s, 95 µs | 1.378 | 2.003, 6.89%, 6 | 1.553, 0.44%, 0 | 1.538, 0.05%, 0 |
| 1001: 800 Gbit/s, 40 µs | 1.098 | 1.737, 3.61%, 30 | 1.302, 3.31%, 2 | 1.268, 0.98%, 0 |
| 1002: 25 Gbit/s, 283 µs | 1.014 | 1.055, 1.14%, 4 | 1.028, 0.10%, 1 | 1.021, 0.01%, 0 |
| 1003: 50 Gbit/s, 208 µs | 1.015 | 1.151, 11.43%, 70 | 1.094, 1.01%, 20 | 1.093, 0.82%, 6 |
| 1004: 100 Gbit/s, 213 µs | 1.011 | 1.193, 4.67%, 0 | 1.015, 0.04%, 0 | 1.012, 0.01%, 0 |
| 1005: 200 Gbit/s, 194 µs | 1.054 | 1.297, 4.88%, 25 | 1.108, 0.44%, 12 | 1.105, 0.30%, 6 |
| 1006: 400 Gbit/s, 67 µs | 1.104 | 1.385, 14.76%, 356 | 1.218, 2.40%, 291 | 1.170, 0.54%, 39 |
| 1007: 800 Gbit/s, 35 µs | 1.035 | 1.386, 15.56%, 158 | 1.165, 4.60%, 170 | 1.096, 1.18%, 33 |
| 1008: 25 Gbit/s, 708 µs | 1.049 | 1.076, 3.59%, 0 | 1.062, 0.00%, 0 | 1.057, 0.00%, 0 |
| 1009: 50 Gbit/s, 387 µs | 1.039 | 1.119, 3.62%, 39 | 1.077, 0.46%, 15 | 1.072, 0.46%, 3 |
| 1010: 100 Gbit/s, 228 µs | 1.009 | 1.120, 4.66%, 165 | 1.018, 0.04%, 4 | 1.019, 0.03%, 1 |
| 1011: 200 Gbit/s, 129 µs | 1.008 | 1.234, 10.23%, 7 | 1.171, 3.43%, 0 | 1.068, 1.50%, 0 |
| 1012: 400 Gbit/s, 23 µs | 1.101 | 1.613, 12.79%, 28 | 1.331, 6.59%, 39 | 1.240, 2.57%, 11 |
| 1013: 800 Gbit/s, 23 µs | 1.194 | 1.692, 7.68%, 133 | 1.504, 3.54%, 87 | 1.390, 2.14%, 58 |
| All | 1.079 | 1.362, 7.54%, 1021 | 1.189, 1.89%, 641 | 1.153, 0.76%, 157 |

Only clusters 1002, 1004 and 1008 meet the targets for slowdown, loss and the bound together.

These are the scorecard's seeds 2004 to 2006, which are few. The other rows differ by at most 0.012, and have no burst over the bound.

| Row | Release 0.3: slowdown | Over | Loss | Patch: slowdown | Over | Loss |
| --- | --- | --- | --- | --- | --- | --- |
| crowd | 1.200 | none | 0.72% | 1.041 | none | 0.43% |
| unlike | 1.345 | none | 0.00% | 1.361 | 0.12% | 0.00% |
| long-trip | 1.352 | 0.14% | 4.59% | 1.331 | 0.28% | 3.18% |
| route-change | 1.271 | none | 0.12% | 1.244 | none | 0.11% |
| tcp-4ms | 1.152 | 0.77% | 5.16% | 1.189 | 0.79% | 4.28% |
| tcp-16ms | 1.297 | 1.76% | 3.98% | 1.323 | 1.79% | 4.23% |
| policer | 1.057 | 0.56% | 7.45% | 1.071 | 1.11% | 8.41% |
| random-loss | 1.030 | none | 0.00% | 1.016 | none | 0.03% |
| busy-hosts | 1.245 | none | 0.00% | 1.119 | none | 0.00% |
| true-80us | 1.592 | 32.43% | 13.13% | 1.017 | none | 0.19% |
| true-200us | 1.667 | 22.08% | 2.43% | 1.007 | none | 0.00% |
| true-1ms | 1.157 | none | 6.62% | 1.008 | none | 0.00% |
| true-tcp | 1.136 | 0.95% | 5.18% | 1.316 | 3.57% | 0.76% |
| lossy-cable | 1.236 | 6.17% | 0.00% | 1.194 | none | 0.00% |
| measured-rings | 1.031 | none | 0.10% | 1.005 | none | 0.00% |
| measured-ranks | 1.407 | 5.24% | 23.58% | 1.041 | none | 0.01% |

So **true-tcp is much worse**, and unlike, tcp-4ms, tcp-16ms and policer somewhat. An earlier variant also had bursts over the bound in the row overloaded, on seeds 2001 to 2003.
The patch is not smaller either: `src/control` has about 4,100 lines, and `params.h` 111 constants.

## What each change gains alone

Each is added to the prototype by itself, on the seven odd clusters from 1001 to 1013, once each. Runs are chaotic, so 0.02 in slowdown may be chance.

| Change | Slowdown | Loss | Over the bound |
| --- | --- | --- | --- |
| None | 1.203 | 2.40% | 306 |
| Jitter | 1.179 | 1.23% | 185 |
| NIC | 1.208 | 2.93% | 379 |
| Start | 1.197 | 2.59% | 253 |
| Gain | 1.187 | 2.97% | 271 |
| Siblings | 1.202 | 2.42% | 170 |
| Undo | 1.209 | 2.49% | 237 |
| Opening | 1.199 | 2.01% | 185 |
| All seven | 1.156 | 1.05% | 106 |

Only the jitter's change clearly pays by itself. The NIC's alone does harm, probably since the false limit had also held back some overflows.

## What failed

These are from the shortened tuning clusters, where like variants differ by 0.02 on average and by 0.1 on one cluster.

| Idea | Result |
| --- | --- |
| A fixed allowance of 12 µs and a fixed level of 139 µs | Alone it gave 1.165, 0.59% and 132 on clusters 1000 to 1013, which is as good as the whole patch. But on the scorecard's noisy hosts, true-80us went from 1.01 to 1.11. Beside the other changes, true-1ms was 1.10 and true-tcp 1.82. So judge by both. |
| A level of 80 µs | Loss fell from 0.39% to 0.23%, and the worst job went from 1.28 to 1.36. |
| A queue that grows as the logarithm of the price, beyond 20 µs or 0.15 of the buffer | With the first, loss fell from 0.39% to 0.30%, and the worst job went to 1.34. The second was no better. |
| A lasting cut of the bid at each overflow | Loss fell from 0.22% to 0.12%, and the slowdown rose by 0.02. |
| Resending urgent data after 0.5 ms and not the queue budget | It gained nothing, so lost barriers were a wrong guess. |
| Leaving out the faster first window | On cluster 2, over 90 bursts were over the bound, and not 5. Tiny bursts need it. |

## Two causes that the patch leaves

**The simulated receiver's window is too small.** A simulated host has a socket buffer of 8 MiB, although the product asks for 32. Traces showed lone flows held to about 4 MB in flight,
which is 350 Gbit/s on a round trip of 90 µs.

**A longer cable counts as a queue.** A detour is recognized only if three probes agree within 10%, which is less than the noise on a difference of 10 to 60 µs. A lone flow then fell to 18 of its 200 Gbit/s.
A trial kept each port's least delay, one way and both ways, and subtracted it after four timings, both from the price and in the choice of ports.

| Trial, on the variant with the fixed allowance | Six lone jobs from clusters 10, 17 and 21 | Among them, a ring at 800 Gbit/s | Eight whole clusters |
| --- | --- | --- | --- |
| Neither | 1.110 | 1.219 | 1.108, 0.39% lost |
| A window four times as large | 1.071 | 1.080 | 1.127, 0.55% lost |
| Each port's least delay | 1.116 | 1.220 | |
| Both | 1.043 | 1.016 | 1.116, 0.80% lost |

So both are needed for a lone job, and the small window hides some of the law's loss. Letting the least delay creep up by 50 ns at each timing raised the loss to 1.24%.
