# The law's baseline at true rates

This records the control law of release 0.3, as built at 41201167, before any change for true rates. All figures are simulated, on seeds
that no law was tuned on. [The manual](../docs/lab/scorecard.md) defines the columns.

## The scorecard

```sh
bench/scorecard 2001-2012
bench/scorecard 2001 --rows suite
```

| Row | Bursts | Slowdown | Over | Worst | Loss | `fair`: slowdown | Over | Worst | Loss |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| equal | 1791 | 1.015 | none | 1.02 | 0.00% | 1.346 | none | 1.31 | 0.00% |
| shallow-buffer | 1562 | 1.013 | none | 1.01 | 0.00% | 1.229 | none | 1.01 | 0.00% |
| mice | 5406 | 1.143 | none | 0.53 | 0.00% | 1.323 | none | 0.74 | 0.00% |
| rack-ecmp | 2809 | 1.083 | none | 0.91 | 0.11% | 1.481 | none | 0.90 | 0.01% |
| mixed-cluster | 8435 | 1.142 | none | 0.74 | 0.00% | 1.174 | none | 1.00 | 0.00% |
| mesh-200 | 27458 | 1.299 | none | 1.31 | 0.01% | 1.378 | none | 1.21 | 0.00% |
| generated | 8966 | 1.064 | none | 1.04 | 0.00% | 1.085 | none | 1.18 | 0.00% |
| overloaded | 10809 | 1.344 | 0.11% | 1.91 | 0.25% | 1.392 | 0.02% | 1.56 | 0.00% |
| chain | 2775 | 1.534 | none | 1.30 | 0.00% | 1.707 | 2.63% | 2.19 | 0.00% |
| crowd | 657 | 1.242 | none | 1.07 | 3.60% | 1.426 | none | 1.07 | 2.85% |
| unlike | 4560 | 1.491 | none | 1.23 | 0.06% | 1.515 | 0.02% | 2.68 | 0.01% |
| greedy | 2936 | 1.490 | none | 1.29 | 0.00% | 1.482 | none | 1.05 | 0.00% |
| long-trip | 1710 | 1.278 | 0.23% | 2.45 | 1.52% | 1.280 | 1.05% | 2.55 | 0.63% |
| route-change | 1474 | 1.315 | 0.07% | 1.71 | 0.41% | 1.332 | 0.69% | 1.82 | 0.39% |
| tcp-1ms | 748 | 1.266 | 2.14% | 2.02 | 4.70% | 1.305 | 1.66% | 2.03 | 5.05% |
| tcp-4ms | 830 | 1.216 | 0.12% | 2.99 | 4.33% | 1.218 | 0.12% | 1.68 | 4.17% |
| tcp-16ms | 989 | 1.283 | 2.33% | 7.35 | 3.35% | 1.286 | 2.78% | 4.78 | 3.50% |
| policer | 1650 | 1.226 | 0.06% | 1.71 | 8.28% | 1.234 | 0.06% | 1.60 | 8.81% |
| random-loss | 1282 | 1.040 | none | 0.99 | 0.24% | 1.256 | none | 0.99 | 0.03% |
| busy-hosts | 1242 | 1.251 | 0.08% | 1.55 | 0.00% | 1.280 | none | 1.41 | 0.00% |
| true-80us | 534 | 2.006 | 42.32% | 5.66 | 9.84% | 1.992 | 40.98% | 10.09 | 7.22% |
| true-200us | 582 | 1.608 | 12.03% | 3.05 | 8.02% | 1.643 | 14.39% | 3.24 | 8.56% |
| true-1ms | 757 | 1.154 | none | 1.33 | 6.98% | 1.259 | none | 1.22 | 3.85% |
| true-tcp | 509 | 1.214 | 1.77% | 2.74 | 4.42% | 1.233 | 2.40% | 2.56 | 3.59% |
| lossy-cable | 1199 | 1.210 | 6.09% | 4.25 | 0.00% | 1.319 | 9.26% | 4.51 | 0.00% |
| measured-rings | 838 | 1.114 | none | 1.44 | 2.22% | 1.308 | 0.55% | 3.58 | 3.22% |
| measured-ranks | 871 | 1.432 | 2.99% | 7.93 | 25.85% | 1.379 | 3.34% | 4.88 | 15.13% |
| class-tcp | 1223 | 1.160 | none | 1.10 | 0.06% | 1.370 | none | 1.12 | 0.07% |
| class-true-tcp | 440 | 1.117 | none | 1.10 | 1.19% | 1.147 | none | 1.02 | 0.42% |
| suite-cloud-25g | 294 | 1.021 | none | 1.12 | 0.30% | 1.471 | none | 1.04 | 0.29% |
| suite-deep-200g | 149 | 1.008 | none | 1.04 | 0.00% | 1.173 | none | 1.01 | 0.23% |
| suite-equal-200g | 124 | 1.218 | 0.81% | 1.56 | 12.50% | 1.282 | 1.63% | 1.99 | 11.40% |
| suite-leaf-spine-100g | 282 | 1.214 | none | 0.61 | 12.06% | 1.512 | 0.41% | 2.58 | 19.34% |
| suite-ranks-400g | 77 | 1.646 | none | 1.20 | 43.01% | 1.674 | 1.35% | 3.84 | 41.46% |
| suite-relaunch-200g | 442 | 1.128 | none | 1.07 | 3.63% | 1.197 | none | 1.49 | 9.08% |
| suite-rings-400g | 113 | 1.290 | 1.77% | 4.29 | 2.93% | 1.728 | 10.64% | 4.04 | 6.90% |
| suite-three-bottlenecks-100g | 420 | 1.091 | none | 1.11 | 4.08% | 1.226 | 0.53% | 1.73 | 8.79% |
| suite-unlike-25g | 862 | 1.127 | 2.78% | 7.37 | 7.70% | 1.175 | 1.67% | 4.55 | 3.78% |

The law fails on every short buffer at true rates. Measured hosts are kinder to rings than the noisy ones, but not to jobs with
many ranks on a link. A class of its own already keeps every burst within the bound beside TCP, although the guard still runs.

## Generated clusters

```sh
bench/clusters 1000-1013
```

Cells give the whole-run slowdown, the loss, the bursts over the bound, and the worst job. The last column is an unmerged prototype
that polls, learns the buffer and has a steeper curve. It was played to see whether the clusters can tell laws apart, and whether their targets can be met.

| Cluster | Central order | `taketurns` | `fair` | Prototype |
| --- | --- | --- | --- | --- |
| 1000: 400 Gbit/s, load 147%: overload, failures | 1.378 | 2.003, 6.89%, 6 of 140, 4.06 | 1.785, 4.05%, 9 of 143, 4.62 | 1.553, 0.44%, 0 of 162, 1.74 |
| 1001: 800 Gbit/s, load 116%: ranks, delays, overload, failures | 1.098 | 1.737, 3.61%, 30 of 171, 2.11 | 1.612, 3.37%, 25 of 162, 2.20 | 1.302, 3.31%, 2 of 204, 2.07 |
| 1002: 25 Gbit/s, load 68%: all-to-all, undeclared | 1.014 | 1.055, 1.14%, 4 of 263, 1.20 | 1.109, 0.89%, 18 of 255, 1.23 | 1.028, 0.10%, 1 of 268, 1.04 |
| 1003: 50 Gbit/s, load 75%: ranks, tiny | 1.015 | 1.151, 11.43%, 70 of 564, 1.31 | 1.103, 6.60%, 79 of 570, 1.38 | 1.094, 1.01%, 20 of 582, 1.24 |
| 1004: 100 Gbit/s, load 80%: ranks, delays | 1.011 | 1.193, 4.67%, 0 of 155, 1.45 | 1.122, 1.45%, 0 of 165, 1.17 | 1.015, 0.04%, 0 of 182, 1.02 |
| 1005: 200 Gbit/s, load 89%: all-to-all, undeclared | 1.054 | 1.297, 4.88%, 25 of 273, 1.47 | 1.288, 2.40%, 26 of 272, 1.43 | 1.108, 0.44%, 12 of 309, 1.23 |
| 1006: 400 Gbit/s, load 116%: all-to-all, tiny, overload | 1.104 | 1.385, 14.76%, 356 of 762, 2.54 | 1.417, 12.63%, 316 of 775, 1.99 | 1.218, 2.40%, 291 of 900, 1.64 |
| 1007: 800 Gbit/s, load 91%: all-to-all, tiny, failures | 1.035 | 1.386, 15.56%, 158 of 594, 1.77 | 1.387, 9.55%, 247 of 607, 1.95 | 1.165, 4.60%, 170 of 678, 1.30 |
| 1008: 25 Gbit/s, load 80%: ranks | 1.049 | 1.076, 3.59%, 0 of 349, 1.16 | 1.098, 0.02%, 3 of 344, 1.20 | 1.062, 0.00%, 0 of 356, 1.18 |
| 1009: 50 Gbit/s, load 95%: all-to-all, delays | 1.039 | 1.119, 3.62%, 39 of 351, 1.20 | 1.142, 1.80%, 33 of 343, 1.22 | 1.077, 0.46%, 15 of 358, 1.19 |
| 1010: 100 Gbit/s, load 80%: tiny | 1.009 | 1.120, 4.66%, 165 of 720, 1.27 | 1.178, 4.17%, 147 of 695, 1.36 | 1.018, 0.04%, 4 of 753, 1.04 |
| 1011: 200 Gbit/s, load 77%: ranks, delays | 1.008 | 1.234, 10.23%, 7 of 136, 1.32 | 1.229, 4.64%, 5 of 135, 1.32 | 1.171, 3.43%, 0 of 142, 1.22 |
| 1012: 400 Gbit/s, load 94%: all-to-all, delays, undeclared, failures | 1.101 | 1.613, 12.79%, 28 of 376, 2.38 | 1.520, 11.92%, 33 of 369, 2.61 | 1.331, 6.59%, 39 of 396, 1.58 |
| 1013: 800 Gbit/s, load 138%: tiny, undeclared, overload | 1.194 | 1.692, 7.68%, 133 of 267, 2.63 | 1.656, 7.19%, 67 of 282, 2.54 | 1.504, 3.54%, 87 of 266, 2.11 |
| all | 1.079 | 1.362, 7.54%, 1021 of 5121, 4.06 | 1.332, 5.05%, 1008 of 5117, 4.62 | 1.189, 1.89%, 641 of 5556, 2.11 |

The law misses a target on all 14, and is slower than `fair` on average. The prototype meets every target on two, and all but the bound on two
more. Tiny bursts, all-to-all jobs and 800 Gbit/s are the furthest off. Two causes are known, and [measured-hosts](measured-hosts.md) has both: an untuned worker never
exceeds 400 Gbit/s, and overflows at a flow's start can pass for a policer.

## How the clusters are sized

The 42 runs and 14 central orders took 13.5 core-minutes, or about 20 s for a run. One other run took 61 s of wall time on the busy machine.

- **Scaling rates down** was ruled out, since that is what hid these faults. The generator shortens iterations instead, until a run has 110 million crossings
  of a link. It redraws a cluster whose ordinary bursts would then last under 1.5 ms, so the fast clusters are small.
- **Tiny bursts** were at first 16 KB to 1 MB at any rate. On a 21 µs buffer such a burst's bound is shorter than a host's
  wake-up, so no law that sleeps could keep it. They are now at least large enough for the bound's slack to cover the route's and the hosts' delay.
  No law has yet shown that the bound can be kept for all of them.
- **Failures** last 4% to 10% of a run, which can be under 20 ms. That is shorter than the time in which a stall must show, so these clusters test the law and not the detection of failures.
