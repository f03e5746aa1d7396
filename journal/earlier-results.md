# Results of earlier builds

These figures are from builds up to ae241b2c, before release 0.4, and [the last part](#release-05) is of release 0.5. [The results](../docs/results.md) have the current ones.

**Slowdown** is an iteration's time divided by its time with the network to
itself, so 1.00 is ideal. Packet headers and the barrier account for 0.01 to 0.03 of it. The baseline `fair` is the same
transport with equal shares. The audit defines the other terms.

| Case | Taketurns | Baseline | Kind |
| --- | --- | --- | --- |
| [Four equal jobs on one link](#equal-jobs) | 1.01 | 1.27 under `fair` | Simulated§ |
| [3,000 workers on an ECMP fabric](#paths-and-turns) | 1.07 | 1.58 under `fair`, and 2.20 on one hashed path | Simulated |
| [400 random clusters](#generated-scenarios) | 1.12 | 1.16 under `fair` | Simulated§ |
| [3,000 processes on 64 machines](#many-machines) | 1.10 | 1.60 under `fair` | Real |
| [96 workers on Linux's ECMP](#against-the-kernels-tcp) | 1.05 | 1.63 under CUBIC | Real |
| [Four PyTorch DDP jobs on one link](#pytorch-jobs) | 2 ms lost in an iteration | 27 ms under Gloo with CUBIC | Real |

See also [where there is no gain](#where-there-is-no-gain) and [where the bound is broken](#misses). Nothing here was measured
on physical NICs or switches. The sections on true rates, the NCCL plugin, several NICs, large groups and long paths were measured under the price law or a late draft of it.
The other figures of shared links are from earlier laws: those marked § from commit 3752c20, those marked † from the oldest builds, and the rest from 4fd21e2 or earlier, unless they name a commit.

## In the simulator

The simulator runs the transport's own code in virtual time, so its figures do not depend on the machine.
Unless a section says otherwise, a cell is the mean of seeds 1 to 3, with their range in brackets. A cell with no range is one run. The three larchmont
scenarios are cut from 25 s to 10 s under every policy. The control law was tuned on most of the shipped scenarios, with other seeds.

```sh
bench/compare cases 'four-jobs:s{1..3}' 'mesh-200:ecmp:s{1..3}' 'larchmont-ecmp:10:s{1..3}'   # and so on for each row
```

At its full length, one run† of larchmont-ecmp gives 1.067, against 1.602 under `fair`. On one core,
a run takes about 3 s for four-jobs, 40 s for mesh-200 and 10 minutes for larchmont-ecmp.

### True rates

These are the scorecard's seeds 1011 to 1014, and generated clusters 1000 to 1006, where the central order gives 1.096. A cell has the slowdown, the loss and the
bursts over the bound. The journal has more, including the scaled rows that are slower than under release 0.3, by up to 0.09.

| Case | Present law | Release 0.3 |
| --- | --- | --- |
| Equal jobs at 100 and 200 Gbit/s, on a buffer of 200 µs | 1.009, 0.04%, 0 | 1.260, 13%, 0 |
| The same on 80 µs | 1.117, 0.95%, 0 | 1.365, 18%, 38 |
| Rings at 100 to 400 Gbit/s | 1.009, 0.06%, 0 | 1.123, 2.2%, 4 |
| Jobs of eight senders on 400 Gbit/s | 1.205, 0.16%, 0 | 1.485, 22%, 31 |
| Beside CUBIC at 25 Gbit/s, with no class | 1.307, 2.7%, 9 | 1.284, 5.0%, 4 |
| Generated clusters at 25 to 800 Gbit/s | 1.186, 0.55%, 51 | 1.403, 6.8%, 491 |

### Equal jobs

Jobs with the same period fall into a fixed order within a few iterations. These are steady-state slowdowns. The last two
columns are for `taketurns`, and count from the scenario's last event.

| Scenario | `taketurns` | `fair` | Ideal fair | 99th percentile: `taketurns` / `fair` | Steady after | Order swaps |
| --- | --- | --- | --- | --- | --- | --- |
| two-jobs§ | 1.022 (1.021–1.024) | 1.453 (1.399–1.484) | 1.47 | 1.04 / 1.49 | 6–8 | 0.0% |
| four-jobs§ | 1.014 (1.013–1.016) | 1.266 (1.217–1.355) | 1.69 | 1.03 / 1.52 | 4–5 | 0.0% |
| tight-gap§ | 1.015 (1.014–1.016) | 1.299 (1.219–1.366) | 1.60 | 1.03 / 1.52 | 3–5 | 0.0% |
| shallow-buffer§ | 1.011 (1.010–1.012) | 1.128 (1.077–1.160) | 1.69 | 1.05 / 1.31 | 4–7 | 0.0% |
| mixed-nics§ | 1.012 (1.012–1.012) | 1.186 (1.157–1.236) | 1.79 | 1.02 / 1.43 | 4–5 | 0.0% |
| three-bottlenecks§ | 1.016 (1.015–1.016) | 1.258 (1.241–1.284) | 1.69 | 1.03 / 1.94 | 4–5 | 0.0% |
| rack-scale§ | 1.030 (1.029–1.030) | 1.078 (1.075–1.082) | 1.69 | 1.05 / 1.18 | 5–8 | 2.4% |
| rack-ecmp§ | 1.047 (1.047–1.047) | 1.448 (1.421–1.466) | 1.69 | 1.07 / 1.70 | 7–13 | 4.7% |
| larchmont | 1.030 (1.030–1.030) | 1.308 (1.299–1.323) | 1.69 | 1.05 / 1.50 | 6 | 0.9% |
| larchmont-ecmp | 1.068 (1.066–1.072) | 1.577 (1.563–1.590) | 1.69 | 1.09 / 1.74 | 6–7 | 1.9% |
| relaunch§ | 1.013 (1.013–1.014) | 1.209 (1.162–1.273) | | 1.03 / 1.39 | 2 | 0.7% |
| outages§ | 1.016 (1.015–1.017) | 1.223 (1.182–1.256) | | 1.04 / 1.73 | 0 | 0.0% |
| spine-failures§ | 1.029 (1.028–1.029) | 1.078 (1.069–1.093) | | 1.05 / 1.15 | 0 | 0.5% |
| overload§ | 1.942 (1.940–1.944) | 1.964 (1.938–1.982) | 2.62 | 2.09 / 2.30 | 1–2 | 4.5% |

**Ideal fair** is exact equal sharing, under which jobs that start together stay together. For `n` jobs on a link it is
`(compute + n × solo time) / (compute + solo time)`. The `fair` policy beats it because it
drifts into turns by chance, which also widens its range. Over twelve seeds, it gives
1.23 to 1.48 on four-jobs.

### Unequal jobs and meshes

Jobs with unrelated periods, or with different neighbours on each link, gain less, and a few lose. The last two columns compare
each job's iteration time over the whole run with its time under `fair`.

| Scenario | `taketurns` | `fair` | 99th percentile: `taketurns` / `fair` | Jobs that gain | Best job, worst job |
| --- | --- | --- | --- | --- | --- |
| mice-and-elephants§ | 1.105 (1.104–1.107) | 1.266 (1.200–1.316) | 1.21 / 1.55 | 6 of 6 | −20.4%, −6.4% |
| mixed-cluster§ | 1.166 (1.166–1.167) | 1.201 (1.200–1.201) | 1.49 / 1.62 | 29 of 34 | −7.5%, +4.5% |
| busy-pod§ | 1.092 (1.092–1.093) | 1.121 (1.121–1.122) | 1.26 / 1.36 | 28 of 33 | −4.8%, +3.3% |
| crowded-pod | 1.267 (1.266–1.268) | 1.323 (1.321–1.324) | 1.54 / 1.80 | 42 of 48 | −10.3%, +2.5% |
| mesh-200§ | 1.293 | 1.363 | 1.64 / 1.75 | 184 of 200 | −16.6%, +3.6% |
| mesh-200 with ECMP§ | 1.207 | 1.261 | 1.56 / 1.76 | 186 of 200 | −16.5%, +1.6% |
| larchmont-fragmented | 1.403 (1.391–1.421) | 1.615 (1.588–1.636) | 1.66 / 1.84 | 60 of 60 | −19.5%, −1.4% |
| three-tier-churn, whole run | 1.123 (1.121–1.124) | 1.129 (1.127–1.131) | | 24 of 27 | −6.1%, +0.9% |

**Large jobs can pay for the gain of small ones.** On three-tier-churn, the 512-GPU job runs 0.9% slower than under `fair` while
a 32-GPU job runs 6.1% faster, and the cluster as a whole saves 0.5%.

### Paths and turns

On an ECMP fabric, spreading each flow over many paths removes hash collisions, and turn-taking removes the overlap that is left.
Equal jobs need both. Unequal jobs get most of their gain from the paths. For one hashed path, add `--paths 1` to the command.

| Scenario | `fair`, one path | `taketurns`, one path | `fair`, 32 paths | `taketurns`, 32 paths |
| --- | --- | --- | --- | --- |
| rack-ecmp | 1.73 | 1.56 | 1.46 | 1.05 |
| larchmont-ecmp | 2.20 | 2.14 | 1.58 | 1.07 |
| spine-failures | 1.51 | 1.35 | 1.06 | 1.03 |
| busy-pod | 1.48 | 1.44 | 1.12 | 1.09 |
| crowded-pod | 1.97 | 1.94 | 1.32 | 1.27 |
| mesh-200 with ECMP | 1.46 | 1.39 | 1.25 | 1.19 |

### Generated scenarios

These are random, uneven clusters from `bench/scenarios/generate.py`, which were not used in tuning. They have heavy-tailed job
sizes, hot racks, several tiers, unrelated periods, stragglers and churn. Each is played once. A *late* burst is over
the stricter replay bound, which is not promised. The worst figures are multiples of the fair-share time.

```sh
bench/compare cases 'g{1800..2199}' 'g{1400..1449}:untuned' 'g{1400..1449}:nics' 'g{1400..1449}:guests'
```

| Scenarios | Policy | Whole-run slowdown | Bursts | Over the equal-share bound | Late |
| --- | --- | --- | --- | --- | --- |
| All 400§ | `taketurns` | 1.120 | 549,103 | 500 (worst 5.74) | 1,604 (worst 12.77) |
| | `fair` | 1.162 | 535,797 | 99 (worst 2.64) | 1,132 (worst 5.65) |
| The 312 with no overloaded link§ | `taketurns` | 1.074 | 435,485 | 3 (worst 1.72) | 74 (worst 2.68) |
| | `fair` | 1.109 | 426,329 | 28 (worst 1.83) | 266 (worst 3.37) |
| 50 with `--untuned` | `taketurns` | 1.099 | 67,632 | 0 | 54 (worst 3.31) |
| | `fair` | 1.138 | 65,908 | 6 (worst 1.83) | 73 (worst 3.34) |
| 50 in which every other job has faster NICs | `taketurns` | 1.128 | 71,207 | 0 | 96 (worst 3.34) |
| | `fair` | 1.179 | 68,741 | 0 | 274 (worst 2.66) |

Most of those 500 bursts are in two clusters whose busiest links are asked for 167% and 208%. Flows there
take each other for TCP, and the second runs 20% slower than under `fair`. Release 0.2 keeps the bound in both.

With every third job on `fair` (`guests`), the 50 scenarios run at 1.107, against 1.096 with all jobs on `taketurns` and 1.135
with none. No burst of a `taketurns` job is over the equal-share bound, but [some of the others' are](#misses).

### Settings and noise

| Scenario | Change | Slowdown | Without the change |
| --- | --- | --- | --- |
| four-jobs | `untuned`: no NIC rate or queue budget is given | 1.015 | 1.014 |
| shallow-buffer | `untuned` | 1.012 | 1.011 |
| mixed-nics | `untuned` | 1.011 | 1.011 |
| rack-ecmp | `untuned` | 1.060 | 1.046 |
| rack-ecmp | `classes`: acks have a priority queue in the switches | 1.039 | 1.046 |
| busy-pod | `classes` | 1.084 | 1.091 |
| mesh-200 with ECMP | `classes` | 1.166 | 1.193 |
| rack-ecmp | `real`: timers are 30 µs late, and delays have 10 µs of jitter | 1.065, or 1.046 with `classes` | 1.046 |
| four-jobs | `busy`: hosts are descheduled for up to 6 ms | 1.042, against 1.251 under `fair` | 1.014 |

The lab's durable streams, which sync only their commits, cost nothing measurable. With `taketurns sim --ephemeral`, four-jobs and rack-scale change by about 0.001 at most.

### Recovery and long runs

```sh
bench/compare recovery
bench/compare cases 'tight-gap:590:s1' 'mesh-200:340:s1'
```

- In relaunch, 30 of 60 jobs come back at the same instant. The other 30 are within 3% of their steady slowdown after 3
  iterations, and their worst iteration is 1.46. Under `fair` they are not back after 20.
- In outages, bystanders are back within 7 iterations after a pause, a cut, a dead switch, a lost disk or a lossy link.
- The order does not decay. Over 2,000 iterations, tight-gap runs at 1.018 in the first fifth and 1.015 in the last. Over 1,000,
  mesh-200 runs at 1.271 and 1.265. Each is one run.

### Styles of training

`build/bench/training/training_bench` plays models of training jobs on one link, through the real collectives and with no hints.
Most cases ask for 80% to 110% of the link. The table gives the milliseconds that sharing adds to an iteration, from the 10th to
the 50th. Add `--policy fair` for the baseline. The column for `taketurns` is from release 0.3§.

| Style | Case | `taketurns` | `fair` |
| --- | --- | --- | --- |
| DDP, two buckets | example | 10 | 69 |
| DDP, four ranks | four-ranks | 5 | 68 |
| DDP, six jobs | six-jobs | 5 | 60 |
| DDP, five buckets | five-buckets | 16 | 58 |
| DDP with 10% jitter | jittery | 18 | 41 |
| DDP through the NCCL plugin's queue | nccl-buckets | 19 | 82 |
| DDP jobs with unrelated periods | unlike | 34 | 36 |
| A blocking all-reduce for each layer | by-layer | 3 | 55 |
| DDP beside FSDP | ddp-beside-fsdp | 35 | 61 |
| FSDP with blocking calls | fsdp, fsdp-large, fsdp-wide | 76, 216, 157 | 88, 272, 175 |
| Tensor parallelism | tensor, tensor-nccl | 111, 174 | 143, 228 |
| FSDP with prefetching | fsdp-prefetch, fsdp-nccl | 64, 69 | 59, 58 |
| Pipeline parallelism | pipeline, short-pipeline | 76, 15 | 98, 23 |

## Real processes

These ran on the kernel fabric of one 32-core AMD EPYC virtual machine. Other work took from
a third to all of the cores that a run did not use.

### At true rates

Rings of two ranks send for 60 ms in every 260, over one link with 300 µs of buffer, with default settings and four lanes. Cells give the whole-run slowdown from
`bench/kernel/true_rates.py`. The first two rows are three alternating runs of 2.5 to 6 s on 32 quiet cores of Zen 3, with a late draft of the law. The others are single runs on 8 cores of a busy Zen 5.

| | One ring, 10 Gbit/s | Four, 10 Gbit/s | One, 25 Gbit/s | Four, 25 Gbit/s |
| --- | --- | --- | --- | --- |
| Taketurns | 1.015–1.026 | 1.024–1.029 | 1.029–1.051 | 1.050–1.096 |
| Release 0.3 with its fixes, on its own lab | | 1.24–1.40 | | 1.31–1.34 |
| Taketurns, on 8 cores | 1.021 | 1.034 | 1.022 | |
| The same with `--links tbf` | 1.022 | 1.035 | 1.084 | |
| `fair` | | 1.367 | | |
| CUBIC | 1.045 | 1.582 | | |

In the first row, 2 of 545 bursts were over the bound. **Four rings lose 2% to 4% of their batches at 10 Gbit/s,** where the buffer holds six, and about 0.2% at 25.
The lab calls such runs untrusted, since its hosts' pauses are as long as the buffer. 25 Gbit/s is the highest rate tried at which four rings take turns on those 32 cores. At 40 they run at 1.28 to 1.41.

These cases were not used in tuning, and each ran once for 4 s at 10 Gbit/s on the 8 cores.

| Case | Slowdown | Bursts over the bound |
| --- | --- | --- |
| `narrow`: NICs twice as fast as the link | 1.030, against 1.380 under `fair` | 0 of 93 |
| `pairs`: five jobs with undeclared bursts, 200 µs and an MTU of 1,500 | 1.019, against 1.184 | 0 of 131 |
| `cubic`: two jobs with a class of their own, beside CUBIC | 1.084 | 0 of 27 |
| `bbr`: the same beside BBR | 1.078 | 0 of 28 |

### Against the kernel's TCP

The table gives the time lost to contention, which is the slowdown less that of a lone job under the same policy. It comes from
`bench/kernel/compare.py peers`, with scenarios cut to 15 s, 10 cores for each run, and seeds 1 and 2.

| Scenario | Taketurns | CUBIC | BBR |
| --- | --- | --- | --- |
| four-jobs | 0.009 (0.006–0.012) | 0.117 (0.081–0.153) | 0.241 (0.229–0.253) |
| three-bottlenecks | 0.126 (0.125–0.127) | 0.224 (0.194–0.255) | 0.216 (0.212–0.221) |

On three-bottlenecks the job on the long path does not find its turn, although it does in the simulator.

On Linux's own ECMP, 10 s of rack-ecmp has a slowdown of 1.053, against 1.626 under `fair`, 1.625 under CUBIC and 1.827 under BBR.
Each is one `taketurns run --fabric kernel --slow 2` on all 32 cores. On 10 cores without `--slow`, the CPU is the limit, and
the slowdown is 1.86, against CUBIC's 2.06 and BBR's 1.97.

After churn, a few jobs on one link ran at 1.018 to 1.029, against 1.23 to 1.32 under `fair`, in three runs of
`tests/reproducers/sharing/real-jobs-gain-nothing-after-churn` on three quiet cores, with the law of b9f651a.

### Simulated TCP

The table gives CUBIC's whole-run slowdown over 15 s, as the mean and range. It comes from `sim` with seeds 1 to 6, and from `run --fabric kernel` on
4 cores with seeds 1 to 3, both with `--policy tcp-cubic --paths N`. The ECMP case is four-jobs with two pairs for each job and bursts of 2 GB, over three spines, at scale 800.

| Fabric | Connections | Simulated | The kernel's |
| --- | --- | --- | --- |
| four-jobs | 1 | 1.12 (1.04–1.22) | 1.14 (1.08–1.21) |
| four-jobs | 4 | 1.25 (1.21–1.28) | 1.44 (1.34–1.56) |
| ECMP | 1 | 1.53 (1.42–1.66) | 1.45 (1.24–1.59) |
| ECMP | 4 | 1.36 (1.18–1.53) | 1.40 (1.38–1.42) |

With four connections on one link, the simulator is kind to TCP, so `compare` understates the gain. The run that gave 1.56 warned of a busy machine.
Larger fabrics have not been checked with several connections.

### Beside CUBIC

In `bench/kernel/compare.py neighbour`, periodic jobs share 1 Gbit/s with a CUBIC flow that never pauses. Each cell counts the
bursts over the equal-share bound in two runs of 12 s on 6 cores.

| Buffer | One job | Four jobs |
| --- | --- | --- |
| 1 ms | **33 of 56** (worst 3.4) | 1 of 215 (worst 1.5) |
| 4 ms | 2 of 67 (worst 1.9) | 3 of 222 (worst 2.0) |
| 16 ms | 0 of 78 | 0 of 223 |

On the 1 ms buffer, a lone job notices CUBIC late in each burst, and gets about a fifth of the link. CUBIC kept 0.80 to 1.18 of its
equal share throughout. Behind a policer of 200 Mbit/s, Taketurns put 162 to 186 MB on the wire to deliver 150, and CUBIC
beside it got 55 to 104 Mbit/s, in 16 runs on a busy machine.

### Busy hosts

These are slowdowns on 6 cores, from two runs of 10 s each.

| On each core | Four jobs | Four jobs under CUBIC | A lone job's time against CUBIC's |
| --- | --- | --- | --- |
| Nothing else | 1.024 | 1.116 | −0.7% |
| One spinning process | 1.030 | 1.093 | +1.1% |
| Two spinning processes | 1.040 | 1.190 | +0.6% |
| Processes that work and sleep by turns | 1.028 | 1.147 | +0.8% |
| Nothing, but each worker is stopped for 10 ms in 100 | 1.048 | 1.174 | +0.2% |

### PyTorch jobs

Four jobs of two ranks share one link that the kernel shapes. The DDP jobs compute for 180 ms and send 16.8 MB across 3 Gbit/s, for
70 iterations. The FSDP2 jobs send 6 MB across 1 Gbit/s. Cells give the milliseconds that sharing adds to an iteration, for each
run. `examples/ddp/share_a_link.py` shows a case of this kind, and `bench/training/real_jobs.py` compares whole runs of four like or unlike jobs.

| Jobs | Taketurns | Baseline |
| --- | --- | --- |
| DDP | 1.9 | 27.0 under Gloo with CUBIC |
| DDP with 10% jitter | 12.5, 21.3 | 32.4, 27.8 under Gloo with CUBIC |
| FSDP2 | 75.8 | 79.0 under `fair` |

A leader's priority is weak in a single meeting. If a second all-reduce starts when the first is a quarter done, the first loses 0.77
to 1.24 times what equal shares would cost it, over six runs. If it is half done, it loses 0.37 to 0.55 times.

### The NCCL plugin

`bench/nccl/compare.py build speed` calls the plugin as NCCL's proxy thread does, with no GPU. Two hosts are namespaces on one idle Zen 3
virtual machine of 32 cores, joined by a veth pair. They send both ways at once, from memory that is in no cache, and every byte is checked.
Unless a row says otherwise, a host has one rank on 6 cores, the MTU is 9,000, and two channels carry slices of 1 MiB. Cells give
Gbit/s each way, in three runs. TLS is OpenSSL 3.0's AES-128-GCM.

| Case | The plugin | TCP, a thread for each rank | TCP, a thread for each core | TLS, a thread for each core |
| --- | --- | --- | --- | --- |
| 6 cores, in six runs | 28, 32, 32, 35, 36, 44 | 8–14 | 32–42 | 18–21 |
| 9 cores | 30, 43, 44 | 12–14 | 41–46 | 26–28 |
| 8 ranks on 16 cores | 55, 55, 62 | 42–48 | 59–64 | 36–47 |
| An MTU of 4,096 | 15, 32, 36 | 11–13 | 35–37 | 19 |
| An MTU of 1,500 | 30, 30, 31 | 10–11 | 35–37 | 19 |
| Slices of 128 KiB | 15, 23, 35 | 11–12 | 30–40 | 18–20 |
| Slices of 4 KiB | 1.8 | 3.2 | 11–13 | 5 |
| 32 channels | 29, 32, 38 | 21–22 | 37–49 | 19 |

Exchanging 4 KB, until both sends are done, takes 40 to 58 µs. It takes 14 to 24 over TCP, whose sends do not wait for the receiver.

With `sharing` in place of `speed`, four jobs of two ranks share 1 Gbit/s, with nothing configured. Each computes for 250 ms and exchanges
8.4 MB each way. Cells give the mean iteration in ms, on 8 cores of a busy Zen 5 machine, over runs with one, two and four shards.

| Traffic | One job alone | Four jobs |
| --- | --- | --- |
| One burst | 319 | 320–322 |
| One burst, with buffers for 0.5 ms of the link | 319 | 326, in one run |
| Four buckets during the computation | 269 | 325–349, where CUBIC took 376 |

Under real NCCL, `bench/nccl/on_gpu.py` ran two ranks on one H200, over loopback. An all-reduce of 1 GB took 542 ms over both the plugin
and NCCL's sockets, probably because the ranks wait for their turns on the GPU. With 32 channels it took 182 to 184 ms, against 477 to 499, in three alternating runs.

### Two traffic classes

`bench/traffic_classes/run.py build` runs the two-class plugin over kernel TCP, with no GPU and no RDMA. Jobs of two processes share a loopback that `htb`
shapes to 1 Gbit/s, on four idle cores of a virtual machine, and check every byte. An equal job computes for 200 ms and exchanges 112 slices each way, which takes 259 ms in all.
The other column is the TCP plugin alone. Ranges cover three or four runs.

| Case | Two classes | One class |
| --- | --- | --- |
| Four equal jobs, over their time alone | +0.2 to 0.3% | +19 to 32% |
| A lone job, over its time without the wrapper | +0.01 to 0.75% | |
| The worst of 738 bursts in seven mixes of unlike jobs, over its equal-share time | 1.31 | 1.32 |
| Time added to a slice at both ends together, over a plugin that does nothing | 0.20–0.22 µs | |
| The same over TCP, where a slice takes 12 µs | 0.49–0.58 µs | |

`TAKETURNS_FIRST_SEED=7001 build/tests/sim/traffic_classes/traffic_classes_test` plays its policy on ideal links, and prints these slowdowns.

| Jobs | Two classes | One class | The worst burst, over its equal-share time |
| --- | --- | --- | --- |
| Four equal | 1.00 | 1.40 | 0.99 |
| Eight equal | 1.01 | 1.32 | 0.99 |
| Three with eight buckets each | 1.09 | 1.31 | 1.00 |
| A mesh of 16 on 8 links | 1.13 | 1.32 | 1.07 |
| Generated mixes with unrelated periods | 1.56 | 1.58 | 1.24 |
| 64 flows beside one that never gives way | 1.33 | 1.32 | 1.37 |

## Many machines

These are real processes: the 3,000 workers of larchmont-ecmp, with software switches and time
slowed by `--slow`. The machines are AMD EPYC virtual machines, joined by tunnels with a 2 ms round trip and an MTU of 60,000.
Each row is one run of 7.5 s with seed 1, and none has a burst over the equal-share bound.

```sh
bench/hosts/larchmont.py --scenario larchmont-ecmp --duration 7.5 > large.toml
taketurns run large.toml --slow 20      # with --hosts for several machines
```

| Machines × cores | Policy | `--slow` | Slowdown | 99th percentile | CPU use of the median machine |
| --- | --- | --- | --- | --- | --- |
| 64 × 2 | `taketurns` | 20 | 1.100 | 1.14 | 43% |
| 64 × 2 | `fair` | 20 | 1.602 | 1.83 | 38% |
| 64 × 2† | `taketurns` | 16, 20, 24 | 1.103, 1.098, 1.090 | 1.14, 1.13, 1.12 | 50%, 44%, 40% |
| 64 × 2† | `taketurns`, one path | 20 | 2.269 | 3.39 | 31% |
| 750 × 1†, for 5 s | `taketurns` | 32 | 1.093 | 1.13 | 18% |
| 1 × 32† | `taketurns` | 10, 12, 16, 20 | 1.205, 1.142, 1.132, 1.107 | 1.35, 1.22, 1.21, 1.16 | 89% to 83% |
| 1 × 32† | `fair` | 16 | 1.633 | 1.79 | 65% |
| 1 × 32† | `taketurns`, one path | 16 | 2.209 | 3.16 | 55% |

A run marks a machine as untrusted if it does not keep up. That happened to one of the 64 in the first row, to three in the second, and
to the single machine below `--slow 16`.

**Under faults** (`--faults --duration 22.5`, on 64 machines at `--slow 16`), 30 jobs are relaunched, a spine dies, three machines
lose power and three are cut off. All 134 GB arrived exactly once, and none of the 3,062 judged bursts was over either bound. The run
ended at 1.107, against 1.612† under `fair`. The dead spine cost bystanders nothing, and they were within 3% of their earlier
slowdown 5 iterations after the partition. After the relaunch and the power cuts, they were still at 1.15 to 1.18 when the next fault
came, 6 and 8 iterations later. In another run† they were back within 5 iterations each time.

**Release 0.1** has no multipath, so it was compared† on 5 s of larchmont, on one machine at `--slow 8`. In three alternating,
untrusted runs it gave 1.070 to 1.094, and the present code gave 1.097 to 1.104 with 6% more CPU time. Three more runs of the
present code gave 1.093, 1.125 and [1.477](#misses).

## Data path

This section and the next are real processes† on a quiet 32-core AMD EPYC (Zen 3) virtual machine with Linux 6.18. Every byte is
checked. Cells give the median and range of three runs. Those marked ‡ are from release 0.3, and the others from 0.2.

```sh
taskset -c 0-15 build/bench/datapath/datapath_bench --mtu 1500,4096,9000 --size 640MB throughput   # and with --threads 3
taskset -c 0-15 bench/interfaces/transfer.py --folder /dev/shm --sizes 1.5e9
build/bench/datapath/datapath_bench --mtu 1500 --rounds 3 latency
```

| 640 MB over loopback, in release 0.4 | Gbit/s at MTU 9,000 | CPU s/GB, both ends | Gbit/s at MTU 4,096 | Gbit/s at MTU 1,500 | CPU s/GB, both ends |
| --- | --- | --- | --- | --- | --- |
| TCP, not encrypted | 39 (39–49) | 0.35 | 24 (17–25) | 30 (27–40) | 0.43 |
| Taketurns, one lane | 18 (17–20) | 0.90 | 17 (16–22) | 18 (15–18) | 0.86 |
| One stream on 3 lanes | 45 (43–56) | 1.03 | | | |
| The same, durable | 38 (34–43) | 1.21 | | | |
| One stream on 8 lanes | 73 (71–82) | 1.68 | 73 (68–74) | 47 (46–47) | 2.25 |
| The same, durable | 67 (62–68) | 1.82 | | | |
| 8 endpoints, with 1 GB in release 0.2 | 84 (81–89) | 1.16 | | 77 (73–79) | 1.34 |
| TCP with TLS, beside those | 7.4 (7.2–8.0) | 1.89 | | 7.8 (7.1–8.3) | 1.87 |

`send` and `recv` carry a file of 1.5 GB on tmpfs at 10.6 Gbit/s (10.2–11.0), from their start to their exit. A local `dd` copies it at 13.4 (12.5–13.5).

| Round trip of 64 bytes, in release 0.4 on Zen 5 | Median, µs | 99th percentile, µs |
| --- | --- | --- |
| TCP, not encrypted | 55 (52–69) | 100 (99–141) |
| TCP with TLS | 77 (59–80) | 129 (110–144) |
| Taketurns, event-driven | 15 (13–16) | 32 (27–37) |
| Taketurns, blocking calls | 18 (14–18) | 112 (111–165) |

Taketurns polls there, and TCP sleeps.

**Both ways at once.** Two hosts send to each other over loopback at an MTU of 9,000, with the default shards, in release 0.4. Bare UDP has no protocol, so it shows the machine's limit.

```sh
build/bench/shards/shards_bench --cores 9 --shards 0 --size 300MB --rounds 3   # and --cores 16 --ranks 8 --size 60MB
```

| Gbit/s each way | TCP, a flow for each core | Bare UDP | Bare UDP and the cipher | Taketurns |
| --- | --- | --- | --- | --- |
| One rank on 9 cores | 59 (58–66) | 63 (57–69) | 54 (52–55) | 41 (41–46) |
| Eight ranks on 16 cores | 76 (72–78) | 78 (73–82) | 68 (67–72) | 61 (57–63) |

**Lanes and fairness.** In `taketurns run bench/datapath/mixed-lanes.toml --fabric kernel --ephemeral`, a job with 8 lanes and a
job with one share 10 Gbit/s, and take turns at a slowdown of 1.07 to 1.09. When both always send, the first gets up to 5% more.
At 20 Gbit/s it gets 1.7 to 1.8 times as much, which is a known issue.

## Collectives

The table gives our time in milliseconds, and in brackets how many times as fast that is as Gloo, for 4 ranks under PyTorch 2.13 on
CPUs. Between hosts, each rank has its own network namespace with an MTU of 9,000. Taketurns encrypts there, and Gloo does not.

```sh
bench/collective/beside_gloo.py --rounds 1 --cores 2 --namespaces      # without --namespaces for one host
```

| Ranks | Call | 4 KB | 1 MB | 25 MB | 100 MB |
| --- | --- | --- | --- | --- | --- |
| Between hosts, 2 cores each | all-reduce | 0.36 (18×)‡ | 2.6 (3.5×)‡ | 31 (1.8×)‡ | 115 (1.7×)‡ |
| | all-gather | 0.27 (13×) | 1.3 (1.7×) | 14 (1.9×) | 53 (3.3×) |
| | all-to-all | 0.22 (6.5×) | 1.1 (1.0×) | 14 (1.6×) | 52 (1.7×) |
| Between hosts, 4 cores each | all-reduce | 0.30 (23×) | 2.4 (3.5×) | 21 (2.7×) | 73 (2.5×) |
| | all-gather | 0.25 (15×) | 1.2 (1.9×) | 11 (2.6×) | 34 (5.7×) |
| | all-to-all | 0.23 (4.9×) | 1.3 (0.95×) | 11 (1.9×) | 35 (2.6×) |
| One host, 1 core each | all-reduce | 0.07 (93×) | 0.49 (16×) | 11 (3.9×) | 33 (3.5×) |
| | all-gather | 0.07 (53×) | 0.40 (5.2×) | 6.4 (3.5×) | 25 (6.1×) |
| | all-to-all | 0.07 (25×) | 0.47 (2.7×) | 8.1 (1.7×) | 28 (2.1×) |
| One host, 2 cores each | all-reduce | 0.10 (58×)‡ | 0.73 (11×)‡ | 12 (3.0×)‡ | 38 (3.5×)‡ |
| | all-gather | 0.08 (38×) | 0.50 (4.2×) | 7.5 (2.9×) | 24 (6.4×) |
| | all-to-all | 0.07 (16×) | 0.54 (1.9×) | 8.0 (1.9×) | 28 (2.1×) |

Cells without ‡ predate the barrier that ends each collective, which adds about 0.05 ms to a small one and up to 0.4 ms at 1 MB.
These are medians of three runs, whose ratios differ by up to a third for large tensors and more for small ones. The rows for one
host use shared memory, and came from a separate script with the same method. Between hosts, a large
all-reduce costs 1.4 to 1.9 times Gloo's CPU time. On another machine, the 1 MB all-to-all between hosts ran at 0.8 to 1.0 times
Gloo's speed.

Large groups were run three times as real processes on 32 cores, with eight ranks to a namespace. An idle rank's figure leaves out the kernel's TCP keepalives.

```sh
build/bench/collective/real_group --ranks 1024 --per-host 8 idle:2 idle:15 kill
```

| 1,024 ranks | Default `silence` | `silence` of 2 s |
| --- | --- | --- |
| Join | 1.7 to 1.9 s | 1.6 to 2.6 s |
| An idle rank's part of a core | 0.05% | 0.63 to 0.67% |
| All ranks know of a death | 0.5 to 0.9 s | 0.8 to 0.9 s |
| From rank 0's death to the survivors' next sum, with `idle:2 shrink` | 1.8 to 1.9 s | |

On one host with 2 cores a rank, a DDP step with 100 MB of gradients (`--calls ddp_step --sizes 1e8`) takes 249 to 269 ms, against
Gloo's 326 to 373. A small collective issued behind one of 200 MB in the same group (`--calls small_behind --sizes 2e8`) waits for it, and takes
79 to 92 ms‡, against 5.2 to 6.5.

### Large groups

`simulated_group` plays a group in virtual time, with 8 ranks behind each 25 Gbit/s NIC and a round trip of 0.1 ms, and checks every answer. Computing takes no time.
The limit is one one-way delay plus the time of the bytes that the busiest NIC must carry. Cells give the time over it, from one or two calls at commit 3b81036. A first call also opens its sessions.

```sh
build/bench/groups/simulated_group --ranks 1024 --calls all_reduce all_gather reduce_scatter --sizes 4e6 --repeats 1
```

| Group | Call | Later calls | First call |
| --- | --- | --- | --- |
| 1,024 ranks | All-reduce, all-gather and reduce-scatter of 4 MB | 1.38, 1.53, 1.47 | 1.69, 1.56, 1.53 |
| The same 128 hosts with 2 ranks each | Those of 25 MB | 1.10, 1.06, 1.09 | 1.08, 1.07, 1.15 |
| 211 ranks in a random order, on hosts of 3 to 8 | Those of 7 MB | 1.27, 1.25, 1.33 | 1.39, 1.25, 1.36 |
| 256 ranks, with buffers of 0.5 ms | All-to-all of 4 MB, with even and with uneven blocks | 1.13, 1.22 to 1.52 | 1.68, 1.51 |
| 256 ranks | Broadcast of 250 KB and of 4 MB | 5.3, 1.63 | 16, 2.6 |

### Long paths

`bench/collective/long_path.py` runs four PyTorch ranks on four cores, through an emulated path of 2 Gbit/s with an MTU of 1,500. It times five calls at four sizes from 4 KB to 25 MB.
Cells give our time over that of the faster Gloo, with BBR or CUBIC, and under loss with BBR alone.

| Round trip | Runs | Geometric mean | Worst of the 20 |
| --- | --- | --- | --- |
| 2 ms | 3 | 0.59 to 0.63 | 1.16 to 1.33 |
| 10 ms | 3 | 0.51 to 0.53 | 1.35 to 1.92 |
| 50 ms | 1 | 0.47 | 1.38 |
| 0.1 ms, 1% loss each way | 1 | 0.48 | 1.31 |
| 10 ms, 1% loss each way | 1 | 0.47 | 1.89 |

Reductions gain the most. **All-to-alls are level or slower,** and so are all-gathers of 25 MB.

### Between machines

These figures predate the present algorithms. `bench/collective/between_machines.py` ran on four other virtual machines with 2 cores each, joined by tunnels of about 1.7 Gbit/s with an
MTU of 1,500. Cells give the slowest rank's mean milliseconds for a call. **Small all-reduces are 4 times as fast as Gloo's, but
4 MB calls are 1.6 to 4 times slower,** except that Gloo with CUBIC collapses under loss.

| Round trip | Transport | All-reduce, 4 KB | All-reduce, 4 MB | All-to-all, 4 KB | All-to-all, 4 MB |
| --- | --- | --- | --- | --- | --- |
| 2 ms | Taketurns | 3.0 | 237 | 2.6 | 65 |
| | Gloo with BBR, with CUBIC | 11, 11 | 115, 104 | 2.1, 2.3 | 41, 37 |
| 10 ms | Taketurns | 16 | 321 | 11 | 143 |
| | Gloo with BBR, with CUBIC | 68, 69 | 147, 133 | 12, 11 | 54, 50 |
| 10 ms, 1% loss each way | Taketurns, three runs | 24–26 | 586–995 | 18–19 | 203–211 |
| | Gloo with BBR | 101 | 252 | 22 | 99 |
| | Gloo with CUBIC | | Over 4,000 | | |

## Several NICs

`bench/collective/several_nics.py` ran three times at c808db6d, on four idle cores. It sends one stream between two namespaces, whose NICs are shaped by `tbf` and state
no rate. Headers limit the payload to 0.95 of the NICs' sum. The pause is the longest after the first NIC begins to drop all that it sends.

| NICs, in Mbit/s | Payload, as a part of their sum | Pause, ms |
| --- | --- | --- |
| Four rails of 500 | 0.95 | 6–9 |
| Two of 1,000 on one subnet | 0.93 | 7–9 |
| Three of 500, to two of 750 | 0.93–0.95 | 11–16 |
| Rails of 1,000 and 250 | 0.90–0.95 | 18–22 |
| 1,000 and 250, to 250 and 1,000 | 0.89–0.92 | 25–41 |
| Rails of 2,000 and 100 | 0.92 | 76–505 |

`fault_search --nics` adds NIC failures to [its other faults](#delivery-under-faults). None of seeds 0 to 5,999 failed.
The journal has the layouts that fall short.

## Delivery under faults

`build/tests/sim/faults/fault_search --seed 1000000 --count 250000` plays the transport in virtual time, with real payloads and the real
cipher, through random crashes, disk faults, path faults and clock jumps. Its runs included 272,030 kills, 274,800 power cuts and
214,942 cut links†, and none lost, repeated or changed data. With today's kinds of fault, none of seeds 0 to 149,999 gives a wrong answer
or a failure that was not due.

On real processes, on one half-busy 32-core virtual machine:

- `tests/system/independent/run` judges the programs only by what they sent and received. It moved 106 GB through 856 kills, 1,087 freezes
  and 230 cut links, and no byte was lost, repeated or wrong. Stalls showed within 0.86 s, and data moved within 0.16 s of a repair.
- Four of its checks, on churn and outages, fail now and then, since they hold every burst to the replay bound. On outages, 1 to 5 bursts of
  about 1,200 are over it.
- `tests/system/transfer/kill_storm.py --power-cuts --signals 400 --seed 9071` found no violation in 292 power cuts, 108 stops and 16 cut links.

## Where there is no gain

| Case | What was measured |
| --- | --- |
| An overloaded link | On [overload](#equal-jobs), no policy can beat 1.85 plus headers. `fair` is slower only while its jobs all compute at once and leave the link idle. |
| A mixed cluster with churn | [three-tier-churn](#unequal-jobs-and-meshes) saves under 1%, and its largest jobs are slower than under `fair`. |
| Unequal jobs on an ECMP fabric | Turn-taking adds only 2% to 5% to [the gain from the paths](#paths-and-turns). |
| Jobs that drift into turns anyway | On [spine-failures and rack-scale](#equal-jobs), `fair` also finds an order in the end, and turn-taking saves only a few percent. |
| Traffic that overlaps computation | [FSDP with prefetching](#styles-of-training) loses more time than under `fair`, which is a known issue. |
| Real FSDP jobs | [FSDP2](#pytorch-jobs) loses almost as much time as under `fair`. |
| Equal jobs with 8 to 64 flows each§ | Some do not take turns. In 75 random cases the slowdown is 1.31, against 1.40 under `fair`. That is a known issue. |
| Equal jobs on a long round trip | With the law of b9f651a, in 40 random sets with round trips of 1 to 6 ms, the slowdown is 1.04, against 1.16 under `fair`. But `fair` often drifts into turns there, and is faster in 5. It is so by 2% in one, whose bursts last five round trips. |
| Large collectives over a delayed or lossy path | [Between machines](#between-machines), 4 MB calls are slower than Gloo's. |
| Heavy random loss | A flow slows down every 2 s to tell it from a policer's. With 10% to 40% loss and round trips of up to 18 ms, 122 of 1,296 simulated bursts of a lone job are over the bound. |

## Misses

Each miss of the bound of 1.5 times the equal-share time is a known issue. In the simulator, none of the shipped scenarios' 314,576
bursts breaks it, and the worst takes 1.42 times that time. It is broken in these cases, where
its conditions fail.

| Case | Kind | Bursts over the bound | Worst |
| --- | --- | --- | --- |
| [Generated scenarios](#generated-scenarios) with an overloaded link | Simulated§ | 1 in 230, in 11 of 88 scenarios | 5.7 |
| Generated scenarios without one | Simulated§ | 1 in 145,000, in 2 of 312 scenarios | 1.7 |
| Jobs on `fair` beside jobs on `taketurns`, in generated scenarios | Simulated | 22 of their 21,091, in 7 of 50 scenarios | 3.4 |
| Random sets of 2 to 5 unlike jobs on one link of 100 or 200 Mbit/s, most with the default settings | Simulated§ | 5 of 11,560 | 1.6 |
| The same with round trips of 1 to 6 ms, with the law of b9f651a | Simulated | 55 of 12,677 | 2.6 |
| Such sets on a link whose rate halves | Simulated | 45 of 20,455 | 2.4 |
| A loaded cluster on a chain of 2 ms buffers, on 14 seeds | Simulated | 130 of 19,372 | 2.0 |
| Random loaded chains of links | Simulated§ | 8 of 5,238 | |
| Random sets of 1 to 3 jobs beside TCP that pauses now and then, half with the default settings | Simulated | About 1 in 35, in 17 of 40 sets | 6.7 |
| [One hashed path](#paths-and-turns), where flows collide. `fair` breaks the bound there too. | Simulated | 62 of 111,888 | 3.0 |
| [One job beside kernel CUBIC](#beside-cubic) on a 1 ms buffer | Real | 33 of 56 | 3.4 |
| The other cases beside kernel CUBIC | Real | 6 of 805 | 2.0 |
| One job beside kernel BBR | Real§ | 11 of 12 | 3.6 |
| Beside paced Reno that never pauses, on a 4 ms buffer | Simulated*§ | 3 of 6,794 | |
| The same on a 16 ms buffer, often in a job's first bursts | Simulated*§ | 36 of 6,564 | |
| Beside TCP on a round trip of 3 to 8 ms | Simulated§ | 64 of 690 | 5.4 |
| Beside TCP on a path of two or three links between routers | Simulated | 335 of 4,166 | 10.0 |
| Beside TCP, with NICs ten times as fast as the link | Simulated§ | 26 of 817 | 3.8 |
| Four jobs with the default settings on a 2 ms buffer | Simulated* | 1 of 5,383 | |
| Two jobs behind one policer, in 100 random sets | Simulated | 285 of 9,627 | 8.4 |
| Three to six jobs behind one policer, in 100 random sets | Simulated | 349 of 11,253 | 16 |
| A job beside CUBIC behind one policer, in 100 random sets | Simulated | About 1 in 3 | Over 30 |
| A job whose route has grown by 0.3 to 3 ms, beside one to three neighbours | Simulated | 129 of 8,076, in 27 of 80 sets | 3.7 |
| Eight ranks that share a NIC and are not told so (`bench/collective/shared_nic.py`), often in their first burst | Real | 112 of 7,200 | 3.9 |
| [3,000 processes on one machine](#many-machines) that does not keep up, in one of six runs. The cause is unknown. | Real | 34 of 796 | 2.3 |

\* These are cases of `tests/sim/promises/bound_test.cpp` and `neighbour_test.cpp`, on 20 to 100 seeds. TCP runs beside one
job or four, and a few bursts are late beside unpaced CUBIC and Reno on those buffers too. Their other cases keep the bound. They cover neighbours that misdeclare their bursts or never pause,
overload, incasts, untuned hosts, faster NICs, clock steps and drift, and one job behind a policer.

The stricter replay bound is not promised. Among the shipped scenarios, only these have bursts over it.

| Scenario | Bursts | Late | Late under `fair` |
| --- | --- | --- | --- |
| mixed-cluster | 19,279 | 4 (worst 1.60) | 153 (worst 2.45) |
| mesh-200 | 72,525 | 185 (worst 1.96) | 67 (worst 1.85) |
| mesh-200 with ECMP | 77,214 | 5 (worst 1.79) | 24 (worst 1.97) |

## Release 0.5

These figures are of release 0.5's law, on virtual machines with 32 cores of AMD EPYC. A range covers three runs.
Only the runs between machines are of a draft of the next law, and the collectives beside their peers are of a build shortly before it.

### Jobs that share a link

Four rings of two ranks each send for 60 ms in every 260, over real sockets and one link with 300 µs of buffer. Nothing is scaled or configured, and each rank has four lanes.
Cells give the slowdown from the fifth iteration on, in each of three runs of 6 s. The versions ran by turns.

```sh
bench/kernel/true_rates.py --seconds 6 --seed 801 rings:10 rings:10:fair rings:25 rings:25:fair   # and seeds 802, 803
taketurns run scenarios/real-rings.toml --fabric kernel --ephemeral --untuned --out rings          # the same jobs, with a full report
```

| On a quiet host | 10 Gbit/s | 25 Gbit/s | Bursts over the bound |
| --- | --- | --- | --- |
| **Taketurns** | 1.02, 1.03, 1.02 | 1.07, 1.08, 1.08 | 0 of 488 |
| `fair`, which can drift into turns by chance | 1.07, 1.09, 1.06 | 1.16, 1.10, 1.12 | 0 of 449 |
| Release 0.4 | 1.02, 1.03, 1.04 | 1.07, 1.12, 1.21 | 0 of 475 |
| Its `fair` | 1.02, 1.20, 1.31 | 1.20, 1.30, 1.26 | 0 of 425 |

The next two tables are from a host that often paused the machine's cores.

| On a noisy host | 10 Gbit/s | 25 Gbit/s | Bursts over the bound |
| --- | --- | --- | --- |
| **Taketurns** | 1.09, 1.03, 1.18 | 1.08, 1.16, 1.25 | 3 of 457 |
| The same with `--links tbf` | 1.16, 1.11, 1.34 | | 1 of 217 |
| `fair` | 1.20, 1.18, 1.03 | 1.15, 1.26, 1.12 | 0 of 451 |
| The kernel's CUBIC | 1.75, 1.59, 1.81 | 2.40, 2.10, 2.06 | 76 of 294 |
| The kernel's BBR, over the whole run | 1.94, 1.40, 1.85 | 3.61, 3.55, 2.83 | 104 of 248 |
| Release 0.3 (4e64cbff) | 1.44, 1.54, 1.49 | 1.42, 1.37, 1.39 | 1 of 373 |
| The first version (36c8b79), which has no lanes | 1.46, 1.47, 1.45 | | 0 of 181 |

**There it beats TCP and the earlier versions, but does not clearly beat `fair`.**
The lab calls a run untrusted if the machine's pauses are as long as the buffer, which happens on both kinds of host. The earlier versions have only `tbf` links, so compare them with the second row.
TCP may be limited by its processor at 25 Gbit/s.

These cases give the whole-run slowdown from `bench/kernel/true_rates.py --seconds 4 CASE`. The number in each name is the link's Gbit/s.

| Case | | Taketurns | CUBIC | Our bursts over the bound |
| --- | --- | --- | --- | --- |
| `lone:10` | One ring | 1.01–1.02 | | 0 of 45 |
| `lone:25` | One ring | 1.03–1.07 | | 1 of 43 |
| `narrow:10` | Three rings, whose NICs are twice as fast as the link | 1.03–1.04 | 1.39–1.49 | 0 of 279 |
| `pairs:10` | Five jobs that declare no bursts, at an MTU of 1,500 | 1.03–1.05 | 1.18–1.26 | 3 of 375 |
| `cubic:10`, `bbr:10` | Two jobs in [a class of their own](../docs/deploying.md#a-class-for-the-data), beside TCP that never pauses | 1.08–1.09 | | 0 of 166 |

### PyTorch jobs

`python bench/training/real_jobs.py ddp --seed 1011` [trains four equal DDP jobs](../docs/lab/scorecard.md#real-pytorch-jobs) across one link of 1 Gbit/s. These are three alternating runs, on six cores of a virtual machine whose other cores were busy.
**The gain is modest, and one of Gloo's runs was as fast.**

| | Taketurns | Gloo with CUBIC | The best order, in a model |
| --- | --- | --- | --- |
| Slowdown | 1.09, 1.08, 1.09 | 1.09, 1.14, 1.16 | 1.004 |
| Core seconds for each GB | 7.3 | 2.9 | |

### Simulated clusters

[The simulator](../docs/lab/simulator.md) runs the transport's own code in virtual time. These cases have true rates, and seeds that were not used in tuning.

```sh
bench/scorecard 1002 --rows suite
bench/scorecard 1011-1014 --rows true,measured,lossy
bench/clusters 1000-1006
```

| Case | Slowdown | Packets lost |
| --- | --- | --- |
| The suite's seven clusters of equal jobs, at up to 400 Gbit/s | 1.006–1.028 | At most 0.06% |
| Rings at 100 to 400 Gbit/s | 1.015 | 0.21% |
| Equal jobs at 100 and 200 Gbit/s, on a buffer of 200 µs | 1.070 | 0.18% |
| The same on 80 µs | 1.100 | 0.85% |
| Jobs of eight senders on 400 Gbit/s | 1.313 | 0.45% |
| Seven generated, uneven clusters at 25 to 800 Gbit/s | 1.196 | 0.72% |
| Those under `fair` | 1.220 | 0.21% |
| Those under a central scheduler, in a fluid model | 1.096 | |

`bench/scale mission --duration 7s` plays 60 rings of 50 workers at 200 Gbit/s. In one run of each policy, they levelled off at 1.10 from the 12th of 21 iterations,
against 1.65 under `fair`. None of 1,321 bursts was over the bound, and none of 970 under `fair`.

The shipped scenarios have scaled rates, and the law was tuned on them. Cells give the mean and range of three seeds, from `bench/compare cases 'NAME:s{1..3}'`.
None of their 26,008 bursts was over the bound.

| Scenario | Taketurns | `fair` | 99th percentile: Taketurns / `fair` |
| --- | --- | --- | --- |
| four-jobs | 1.015 (1.013–1.016) | 1.259 (1.199–1.327) | 1.03 / 1.47 |
| rack-ecmp | 1.044 (1.043–1.045) | 1.363 (1.337–1.385) | 1.07 / 1.64 |
| mixed-cluster | 1.173 (1.172–1.175) | 1.205 (1.201–1.206) | 1.53 / 1.67 |
| overload | 1.942 (1.941–1.942) | 2.148 (2.017–2.222) | 2.05 / 2.50 |

The first two are steady after 4 to 9 iterations. Exact equal sharing, under which jobs that start together stay together, would give both 1.69.

#### Simulated TCP

The simulator's CUBIC has not been compared with the kernel's again. In [the last comparison](#simulated-tcp), they agreed for one connection.
With four on one link the simulator was kind to TCP, so `compare` understates the gain there.

### Collectives

[`bench/beside_mpi`](../bench/beside_mpi/README.md) times each call on four cores, and checks every answer. Cells give our time over the best peer's, in three runs. Taketurns encrypts between hosts, and no peer does.

| Calls of 730 KB to 67 MB, in the geometric mean | C++ against Open MPI and UCX | PyTorch 2.13 against Gloo |
| --- | --- | --- |
| 2 or 4 ranks on one host | 0.87–1.08 | 0.22–0.32 |
| 2 or 4 network namespaces | 1.9–2.2 | 0.59–1.07 |
| 2 at 10 Gbit/s | 1.2–1.3 | 0.59–0.78 |
| The worst call | 4.4–5.6 | 1.9–2.8 |
| CPU time, over all of these | 1.7 | 0.74–0.83 |

Smaller calls take 8 to 9 times as long as MPI's, and a third as long as Gloo's. A large sum at 1 to 5 Gbit/s takes 1.7 to 3.1 times Gloo's CPU time. [The journal](short-calls.md) says why.

#### Between machines

On 32 virtual machines capped at 200 Mbit/s, `bench/machines/play.py` puts each in three rings of 8, which would fill 85% of its link. Up to 36% of a machine's time was stolen.
In three runs by turns, the rings ran at 1.41, 1.42 and 1.34, with 1 of 1,513 calls late. CUBIC's ran at 1.44, 1.42 and 1.46, with none late. So they gain little.
Release 0.5's law ran at 1.96, with 126 of 450 late, in one run on other machines and with shorter bursts. [The journal](many-jobs-on-many-machines.md) has wider rings and faults.
[A group of 1,024 ranks on 128 machines](wide-group.md) joined and outlived the loss of a machine, but its large sums were far from the limit.

#### Long paths

Four ranks make five calls at two sizes, over an emulated path of 2 Gbit/s.

```sh
bench/collective/long_path.py --sizes 4e3 4e6 --seconds 0.3 --patience 2 --peers taketurns gloo-bbr
```

| Round trip | Our time over Gloo's, in the geometric mean | In the worst call, an all-to-all | The same two in release 0.4 |
| --- | --- | --- | --- |
| 2 ms | 0.61–0.65 | 1.30–1.37 | 0.51–0.52, and 1.04–1.26 |
| 10 ms | 0.58–0.59 | 1.45–1.49 | 0.43–0.44, and 0.97–0.99 |

**A small call takes one and a half round trips, where it took one in release 0.4.** The extra crossing [makes its success final](../docs/internals/groups.md).

#### Large groups

`simulated_group` plays a group in virtual time, checks every answer, and gives each call's time over its limit. That is one one-way delay plus the time of the bytes that the busiest NIC must carry.

```sh
build/bench/groups/simulated_group --ranks 256 --calls all_reduce all_gather reduce_scatter --sizes 4e6 --repeats 1
```

| 256 ranks on 32 hosts | Later calls | First call |
| --- | --- | --- |
| All-reduce, all-gather and reduce-scatter of 4 MB | 1.33, 1.36, 1.44 | 1.34, 1.37, 1.43 |
| All-to-all of 4 MB, with `--buffer 0.5` | 1.15 | 1.30 |
| Broadcast of 250 KB | 5.4 | 11.0 |

### The NCCL plugin

`bench/nccl/compare.py build speed` calls the plugin as NCCL's proxy thread does, with no GPU. Two namespaces send both ways at once over a veth pair, from memory that is in no cache.
Unless a row says otherwise, each has one rank on 6 cores, the MTU is 9,000, and two channels carry slices of 1 MiB. Cells give Gbit/s each way. TLS is OpenSSL 3.0's AES-128-GCM.

| Case | The plugin | TCP, a thread for each rank | TCP, a thread for each core | TLS, a thread for each core |
| --- | --- | --- | --- | --- |
| 6 cores | 28–34 | 9–15 | 32–35 | 18–19 |
| 8 ranks on 16 cores | 54–59 | 42–48 | 59–65 | 43–44 |
| An MTU of 4,096 | 32–34 | 14 | 33–40 | 19–20 |
| An MTU of 1,500 | 22–27 | 11–14 | 37–42 | 17–24 |
| Slices of 128 KiB | 30–33 | 8–12 | 33–37 | 18–24 |
| Slices of 4 KiB | 2.4–2.8 | 2.9–3.3 | 11–14 | 4.4–5.1 |

Exchanging 4 KB takes 43 to 53 µs. It takes 14 to 17 over TCP, whose sends do not wait for the receiver.
`bench/nccl/on_gpu.py` checks the plugin under real NCCL, and [the journal](nccl-speed.md#on-a-gpu) has the runs of an earlier release on one H200.

### Two traffic classes

`bench/traffic_classes/run.py build four` runs [the two-class plugin](../docs/rdma.md) over kernel TCP, with no GPU and no RDMA. Four equal jobs on 1 Gbit/s take 0.1% to 0.5% longer than alone.
In one class they take 22% to 24% longer.

`TAKETURNS_FIRST_SEED=7001 build/tests/sim/traffic_classes/traffic_classes_test` plays its policy on ideal links.

| Jobs | Slowdown in two classes | In one | The worst burst, over its equal-share time |
| --- | --- | --- | --- |
| Eight equal | 1.01 | 1.32 | 0.99 |
| Three with eight buckets each | 1.09 | 1.31 | 1.00 |
| A mesh of 16 on 8 links | 1.13 | 1.32 | 1.07 |
| Generated mixes with unrelated periods | 1.56 | 1.58 | 1.24 |
| 64 flows beside one that never gives way | 1.33 | 1.32 | 1.37 |

### Data path

These ran over loopback. Taketurns always encrypts, and plain TCP does not.

```sh
build/bench/datapath/datapath_bench --mtu 1500,9000 --size 640MB --rounds 3 --threads 3 throughput
build/bench/datapath/datapath_bench --mtu 1500 --rounds 3 latency
build/bench/shards/shards_bench --cores 9 --shards 0 --size 300MB --rounds 3   # and --cores 16 --ranks 8 --size 60MB
PYTHONPATH=build/python bench/interfaces/streaming.py 5000 110000 5000000
bench/interfaces/transfer.py --folder /dev/shm --sizes 3e3 1e9
```

| One stream of 640 MB | Gbit/s at MTU 9,000 | CPU s/GB, both ends | Gbit/s at MTU 1,500 |
| --- | --- | --- | --- |
| TCP | 22–52 | 0.3–0.6 | 21–44 |
| TCP with TLS | 7–9 | 1.5–2.0 | 8–10 |
| Taketurns on one [lane](../docs/internals/data-path.md#lanes) | 15–23 | 0.7–1.1 | 14–18 |
| On three lanes | 37–44 | 1.1–1.3 | 35–40 |
| The same, durable | 33–39 | 1.2–1.4 | 28–33 |

Bare UDP has no protocol, so with the cipher it shows this machine's limit.

| Gbit/s each way at once | TCP, a flow for each core | Bare UDP | Bare UDP and the cipher | Taketurns |
| --- | --- | --- | --- | --- |
| One rank on 9 cores | 53–66 | 50–57 | 46–53 | 39–42 |
| Eight ranks on 16 cores | 76–77 | 75–81 | 64–67 | 58–59 |

In a round trip, Taketurns [polls](../docs/internals/data-path.md#polling) and TCP sleeps.

| Round trip of 64 bytes, µs | Median | 99th percentile |
| --- | --- | --- |
| TCP | 77–90 | 127–135 |
| Taketurns, event-driven | 17 | 43–54 |
| Taketurns, blocking calls | 19–30 | 138–189 |

A Python loop that receives and commits each message is slower than TCP, except with large messages.

| µs for each message | 5 KB | 110 KB | 5 MB |
| --- | --- | --- | --- |
| TCP | 7–9 | 23–27 | 690–1,620 |
| Blocking calls | 16–26 | 68–90 | 1,080–1,180 |
| asyncio | 49–64 | 97–104 | 1,700–2,070 |

`send` and `recv` carry 1 GB on tmpfs at 11.0 to 11.3 Gbit/s, from their start to their exit. A local `dd` copies it at 13. A file of 3 KB takes 0.03 s.

### Several NICs

`bench/collective/several_nics.py LAYOUT` sends one stream between two namespaces, whose NICs are shaped by `tbf` and state no rate. Headers limit the payload to 0.95 of the NICs' sum.
The pause is the longest after the first NIC begins to drop all that it sends.

| Layout, in Mbit/s | Payload, as a part of the sum | Pause, ms |
| --- | --- | --- |
| `500+500+500+500` | 0.95 | 5–7 |
| `1000+250` | 0.89–0.91 | 21–77 |
| `1000+250>250+1000` | 0.86–0.89 | 17–56 |
| `2000+100` | 0.89–0.90 | 43–55 |

### Delivery under faults

`build/tests/sim/faults/fault_search --seed 95000000 --count 200000` plays the transport in virtual time, with real payloads and the real cipher, through random crashes, disk faults, path faults and clock jumps.
None of those seeds lost, repeated or damaged a message. In two, a stream failed with `peer_silent` for no cause that the checker allows.

`tests/system/independent/run` judges real processes under faults, only by what they sent and received. [The journal](independent-check-0.5.md) lists the runs of the larger rig on this release, and what they found.

### Where there is no gain

| Case | What is known |
| --- | --- |
| Uneven clusters | mixed-cluster and the generated clusters above gain only 2% to 3% over `fair`. |
| Hosts that cannot keep up | Four rings at 40 Gbit/s on the 32 cores (`rings:40`) run at 1.33 to 1.51. |
| Long bursts beside a job that never pauses | In the simulator, the two [run at 1.71](late-bursts.md) on average, against 1.60 under `fair`. |
| An overloaded link | On overload, no policy can beat 1.85 plus headers. |
| Traffic that overlaps computation | In `training_bench`, which is simulated, sharing adds 68 ms to an iteration of FSDP with prefetching, against 57 under `fair`. It adds 88 ms to a pipeline's under both. |

### Misses

Besides the few in the tables above, bursts were over [the bound](../docs/how-it-works.md#the-bound) in these cases. [The known issues](../docs/known-issues.md#late-bursts) list further ones.

| Case | Kind | Bursts over the bound |
| --- | --- | --- |
| Beside CUBIC at 10 Gbit/s, with no class (`cubic-fifo:10`) | Real | 19 of 24 in two runs, at slowdowns of 1.83 and 2.50. The third gave no figure. |
| The same beside BBR (`bbr-fifo:10`) | Real | 19 of 52, at 1.58 to 1.82 |
| Four rings at 40 Gbit/s | Real | 6 of 120 |
| Bursts of 120 ms beside two jobs whose bursts take 1.6 s | Real | 0.6% to 4.3%, on a busy machine |
| The generated clusters | Simulated | 83 of 2,651, against 21 under `fair` |
| Beside CUBIC at 25 Gbit/s, with no class ([the scorecard's](../docs/lab/scorecard.md) `true-tcp`) | Simulated | 4% to 6% |
| Beside TCP at scaled rates (`tcp-1ms`, `tcp-4ms`, `tcp-16ms`) | Simulated | 0.1%, 0.2%, 2.0% in 16 cases each |
| A lossy cable (`lossy-cable`) | Simulated | 0.2% in 16 cases |
| Hosts that are short of CPU (`busy-hosts`) | Simulated | None in 16 cases, and up to 0.6% in others |
| An overloaded link (`overloaded`) | Simulated | 0.1% to 0.2% in sets of 16 cases |
| Small, heavily overloaded chains of links | Simulated | 2% to 3% in sets of 48 to 128 cases |
| Jobs that vary their bursts' sizes, on a buffer of 0.5 to 2 ms | Simulated | 1.6% if they declare the sizes and 3.1% if not, in 64 cases each |
| A route that grows by 0.2 to 3 ms, beside a busy neighbour | Simulated | 0.5% in 200 cases |
