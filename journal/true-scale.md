# Large clusters at true rates

## The problem

The mission's cluster, 60 rings of 50 workers at 200 Gbit/s, had only been played at 1/2,000 of its rates, where it gave 1.068. The aims were
1.04 with nothing scaled, no burst over the bound, under 0.1% loss, and 20 iterations in half an hour on 32 cores.
**The slowdown is missed, by far.** `bench/scale` plays the clusters below. All runs are `--untuned` on measured hosts, with an MTU of 9,000 and
one seed unless said. "The earlier law" is that of ae241b2c. "The later law" is a late draft of the commit "Take turns at true rates and in long bursts,
and bear an erratic path".

## The roofline

Twenty iterations are 90 TB: 10 billion packets in 1.5 billion batches. Half an hour on 32 cores allows 5.5 µs a packet. With an MTU of 1,500 it
would allow 0.9, which is out of reach. On 32 workers, which fit the cache, a packet cost 1.15 µs, or 3,000 cycles at 2.6 GHz. About 0.45 µs of that is
the transport's own code, in a flat profile. So about 4,700 core-seconds is the floor for a simulator that runs this code. With 3,000 workers a packet cost 4 to 6 µs,
since a host's state has left the cache by its next event, and only 16 threads had work.

## What was tried

Times are single runs on a shared machine, so differences under 15% mean little. The wide case is one short burst of all 3,000 workers, on 8 threads.

| Change | 32 workers | Wide case | Kept |
| --- | --- | --- | --- |
| A busy host's waiting packets are kept without their payloads | 6.6 to 6.1 s | 9.7 to 8.8 s | yes, with the same record |
| A batch crosses each link as one event (`whole_batches`) | 6.1 to 3.7 s | 8.8 to 7.1 s | yes, as a key |
| One packet of 64 KB for each batch instead | | 7.1 to 6.5 s | no: it dropped 1,133 packets where there were no drops |
| Up to 64 shards, slots sized for batches, and prefetching of mail | | not timed alone | yes |
| Huge pages for the heap | | 7.1 to 7.7 s, and 6.0 to 6.3 s | no |
| Links of 10 µs, as larchmont-ecmp has, and not 2 | | 7.0 to 6.0 s | yes |
| Profile-guided, link-time and native code generation | 0.88 to 0.84 s | 5.3 to 4.7 s | no: two builds |

The first iteration of the whole cluster, with bursts of half the size, was then timed alternately on 32 idle cores. It took 113, 107 and 98 s before, and 39, 41 and 32 s
after. That is 1/40 of the run, so 20 iterations **extrapolate** to 21 to 27 minutes, from 65 to 75. A quarter to a third of the CPU time is still spent in the kernel, by threads that wait.
The one complete run, of the earlier law with the profile-guided build, took 13,700 core-seconds on 12 threads. Its 5.4 s held only 15 iterations, since they were slow.

Whole batches are a coarsening: no other packet gets in between a batch's datagrams, for 2.5 µs at 200 Gbit/s, and the receiver takes them in at once. A batch is
split wherever one of them might be dropped. On 16 rings of 3 with links of 2 µs, the whole-run slowdown moves less than it does between seeds:

| | Seed 1 | Seed 2 | Seed 3 | `fair`, seed 1 |
| --- | --- | --- | --- | --- |
| Packet by packet | 1.019 | 1.032 | 1.024 | 1.353 |
| Whole batches | 1.028 | 1.029 | 1.024 | 1.417 |

This was not checked on wide rings, beyond a first iteration.

## The mission's cluster

| Cluster | Law | Whole run | Loss | Over the bound | `fair` |
| --- | --- | --- | --- | --- | --- |
| `mission-cut`: 16 rings of 3 | earlier | 1.031 | 0.0005% | 0 of 302 | 1.379 |
| 60 rings of 2, links of 2 µs | earlier | 1.021 | none | 0 of 1,153 | 1.311 |
| `mission` | earlier | **1.270** | 600 packets | 0 of 905 | not played |
| `mission --duration 2.9s` | later | **1.347** | 0.003% | 0 of 448 | not played |

A job's slowest flow, which alone takes 60 ms, took this many in the mean:

| Iteration | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 to 15 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Earlier law | 257 | 226 | 178 | 160 | 148 | 137 | 124 | 123 to 141 |
| Later law | 261 | 234 | 210 | 182 | 170 | 158 | 133 | not played |

**The first wrong guess was the cut.** It kept the contention on each link, and met the aim. What matters is the rings' width, since a job waits for the unluckiest
of its flows. On a build between the two laws, over 2.7 s, 16 rings of 12 gave 1.20, and 4 rings of 50 on one spine 1.56. At `--scale 8`, 16 rings of 12 gave 1.12
in 42 core-seconds, and 16 rings of 24 gave 1.21. `mission-wide-cut` is the first of those, and is the one to work on.

**One cause was found.** Some flows ran at 200 Gbit/s with a weight of 0.2 while the rest of their job had 12. Reordering between paths passed for loss, so most flows took the buffer
for about 66 µs and allowed for 20 to 30 µs of noise. The others still took it for 10 ms and allowed for 70, which is more than any weight buys. The later law addresses that, and its flows are
more alike: the quartiles of the seventh iteration are 94 and 107 ms, from 65 and 103. But its jobs drift apart no sooner.

These were tried on an earlier draft of that law. Each cell is one run of 2.7 s, and none is a clear gain.

| Change | 8 rings of 12 | 16 of 12, `--scale 4` | 16 of 24, `--scale 8` |
| --- | --- | --- | --- |
| None | 1.069 | 1.092 | 1.175 |
| The same noise for all, as for a buffer of 10 ms | 1.062 | 1.127 | 1.234 |
| The same, as for 100 µs | 1.098 | 1.096 | |
| No estimate below the true buffer | 1.200 | 1.052 | 1.133 |
| The buffer from single samples, not from pairs | 1.037 | 1.091 | 1.121 |
| Progress reports over 24 hops, not 4 | | | 1.221 |
| `lead_penalty = 3` | | | 1.199 |
| `age_power = 2` | | | 1.496 |

## Faults at peak load

A switch dies at 3.5 s and 30 jobs are killed at 8 s, each for 1.5 s. The last two columns give the bystanders' 99th percentile of slowdown, and the iterations after the repair
until their mean stays within 3% of what it was before.

| Cluster | Law | Whole run | Central order | Loss | Over the bound | Dead switch | Relaunch |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `mesh --scale 8` | earlier | 1.224 | 1.185 | 1.14% | 0 of 7,801 | 1.76, 0 | 1.72, 2 |
| | its `fair` | 1.275 | | 0.10% | 1 of 7,471 | 1.75, 1 | 1.75, 0 |

That is 0.039 above the central order, where the aim was 0.03, with eleven times the loss of `fair`.

`heavy-tailed-cut --scale 200` has 2,048 workers in 56 jobs, at 1 Gbit/s with a buffer of 5 ms. Under the earlier law it gave 1.205, with 0.004% loss and none of 1,824 bursts over the
bound, in 640 core-seconds. The bystanders' 99th percentile was 1.348 after the dead spine and 1.284 after the relaunch, and the iterations to recover were: 0, and 0.
Neither `fair` nor the central order was played to its end, so there is nothing to set it against.

## Not played

The shared machine had no room for these: the 16,384 workers of `heavy-tailed` at any scale, the mesh with nothing scaled, `fair` on the whole `mission`, and any fault under the later law.
The central order gives 1.012 on `mission`. On `heavy-tailed` it had not ended after 870 core-seconds.
