# One run on many hosts

**The problem.** Up to 1,000 copies must agree on a placement, a start and an end, with no command passing between them and no
process whose load grows with the cluster.

| choice | taken | passed over, and why |
| --- | --- | --- |
| Who talks to whom | A tree of 16 branches. A host whose parent is silent also tries its grandparent, so all can name just the missing. | A star is simpler, but host 0 would answer 1,000 hosts throughout the run. |
| What a note says | Everything that its sender knows, again and again. Loss needs no handling, and a restarted host is simply told. | Messages for ready, start and stop would each need retries. |
| Where a worker's switch runs | Its own two ports are on its machine, so it sends on loopback, and only bundles cross the network. | One machine for each switch would put every worker's batch through the network twice more. |
| Time between switches | Differences only. The real network's delay and jitter reach the transport. | A common clock and a fixed allowance would hide the jitter, which is what the run is there to test. |
| Placement | Slices of one list in which neighbours are adjacent, cut by work and traffic, in whole numbers. | A graph partitioner would cut fewer links on a mesh, but every host must get the same answer. |

## What real machines showed

**One host was always the busy one.** On 50 machines host 0 was 85% busy and the median 44%. Its deliveries were 5 ms late, and
the slowdown was 1.149. The roll call was the first suspect, wrongly. Every job's barrier hub was its rank 0, and larchmont lists
rack0 first in all 60 jobs. With a large job's hub drawn from its name, the busiest machine was at 63% and the slowdown 1.091.

**A second run straight after the first failed.** Leaves end at once, while inner hosts linger for two seconds so that their
followers hear of the end. The leaves' next copies took those for hosts with another scenario, and gave up. With the same
scenario they would have rejoined a finished run. Now a host that knows its run is over answers only that run, and reports to
no one. No test on one machine had run two in a row.

## Why eight machines missed the target

Seven or eight machines gave 1.07 to 1.11, where the simulator gives 1.03. The suspects were noise in the delay signal, the switches'
wake-ups, the disks and the barrier. The workers' logs show which hop of each ring ends last, and that settled it (6138068, 8 × 8 cores):

| run | slowdown | median flow | last flow | gap beyond compute | the last flow is one of three hops in |
| --- | --- | --- | --- | --- | --- |
| `--slow 8` | 1.104 | 67.2 ms | 84.1 ms | 2.0 ms | 75% of bursts |
| the same with `--ephemeral` | 1.145 | 69.7 ms | 93.6 ms | 2.0 ms | 77% |
| `--slow 12` | 1.046 | 65.9 ms | 71.1 ms | 1.7 ms | 29% |
| one job alone, `--slow 8` | 1.030 | 63.9 ms | 65.9 ms | 2.0 ms | |

All three hops touched one machine. The cut had fallen between a rack's workers and its two trunk ports, so that machine took in and sent
out two links' traffic, 380 Mbit/s each way. Traces of its flows show the delay climbing to 22 ms over ten batches and then draining: a
real queue, in a tunnel that had fallen behind. The senders were right to yield, and no filter would have helped. The same had cost
57 machines a slowdown of 1.27.

| placement | links of a ring through the worst host | note |
| --- | --- | --- |
| Equal slices of workers, then both ports | 2 | The above. |
| Whole racks | 1 | Not built: it leaves 14 of 64 machines idle, and cannot use 256. |
| **The port into a rack, its workers, the port out; cuts that weigh traffic** | 1 | In this order, any cut is crossed by exactly one link's worth. |

The cuts start from equal work. Each then moves to where its two hosts' costs are best, until none moves. It takes 4 ms.

## A wrong guess: that fewer crossings are always better

The first score was the sum of the squared costs, with one price for any packet that crossed. On 256 machines it put a rack's uplink and
the spine's port to the next rack together, so that a packet crossed the network twice and not three times. That looked like a win. But
those 49 machines were the busiest, and their switches used only 0.1 of a core. The rest went to the tunnel, whose cost seems to follow
datagrams: the bundles from and to four small hosts hold a batch or two each.

| placement, on the same 256 machines at `--slow 16` | crossings | busiest machine | slowdown |
| --- | --- | --- | --- |
| squares, one price (07a2353) | 2.0 | 67% | 1.159 |
| **fourth powers, and small bundles cost more** (fd57bf2) | 3.0 | 55% | 1.094 |

With the higher price alone, 22 such pairs stayed together, since squares trade the worst host against the total. Fourth powers
also cut the most workers on one of 64 hosts from 60 to 51. A cheaper price between ports, in place of a higher one at workers, made 8
hosts uneven (420 workers against 378).

## The runs

| machines | runs | code |
| --- | --- | --- |
| 8 | all in the manual, and `--slow 5`: 1.160, with 27 bursts over replay | 21498f2 |
| 64 | `--slow 8`, `--slow 12` at 1.071, `fair`, and faults at `--slow 12` | 21498f2 |
| 2 | `send` and `recv`, with the disks held to 1,000 operations a second so that cuts fall inside syncs | 21498f2 |
| 256 | `--slow 24`, `fair`, and the 1.159 above | f158f04 |
| 256, 1,000 | `--slow 16` at 1.094, and `--slow 40` | f158f04 with the placement of fd57bf2 |
| 64, another set | `--slow 12` at 1.129, and faults at `--slow 16` | f2d1349 with a late draft of the revised law and guard, and 2 bends of jitter discounted |
| 64, a third set | `--slow 12` at 1.096 with 2 bursts over replay, and `--slow 16` at 1.071. The law before held at 12 (1.071), and a draft gave 1.129 there, with a network stall of a second | 995757d |
| simulated | the table of large clusters | e47ec37 |

The draft of the revised law was more sensitive to jitter: 1.085 against 1.067 in the 300 us case of [the delay floor](delay-floor.md).
In the large clusters it gave 1.039 for 1.046 in the first row, and the same 1.019 in the last.

The 1.129 includes a real outage. One machine's bundles came 82 ms late in scenario time (its 99.9th percentile), two links ran at a
tenth of their rate for 80 ms, and no process had stopped. Only `--slow 40` was tried on 1,000 machines, whose load suggests that less would do.

**The fault runs.** The first, at `--slow 12`, had five bursts over the replay bound. All began within 25 ms of the relaunch, long before
the relaunched jobs sent a burst, so the likely cause is 25 processes starting on each two cores. That was not confirmed or mended: the
second run had more slow motion and other code. The first audit also found promise 2 broken, wrongly. `list_outages.py` had listed the
power cuts as cut links, and a dead process cannot show a stall. They are now listed as kills.

**The full 100,000 workers were not simulated to the end.** `large_cluster.py` with its defaults needs 9.3 GB, and was stopped after 39
minutes on three shared cores.

## ECMP on many hosts

**The problem.** Each host serves the spines' ports into its own racks, and each switch had its own processes. With larchmont-ecmp's
15 spines, every host ran 17 switch processes, and a rack's bundles were a fifteenth the size.

| spines' processes | switch processes on 4 hosts | switches' cores there | slowdown there | switches' cores on one machine |
| --- | --- | --- | --- | --- |
| One or more for each spine | 68 | 3.0 | 1.088 | 2.1 |
| **Shared, unless an event kills or pauses the spine** | 13 | 1.8 | 1.079 | 1.5 |

These are single runs at `--slow 12`, with 5 racks on the four hosts and 6 on the one machine. The second run on four hosts also had the
larger batches of [a crowded machine](crowded-machine.md), which its punctual timers did not call for. A spine that is to die keeps its
own processes, so that it still dies by SIGKILL. Serving the spines' ports from the racks' processes would save another hop, and was not built.

### larchmont-ecmp with 3,000 workers

The machines are AMD EPYC (Zen 5) virtual machines. Their network runs through tunnels on their own cores, with a round trip of about 2 ms
and an MTU of 60,000. Speeds vary between machines and runs. Each row is one run of 7.5 s, or 5 s on 750 machines, and no burst was over
the equal-share bound. `sim` gives 1.07.

| machines × cores | commit | policy | `--slow` | slowdown | p99 | late bursts | CPU: median, busiest | hosts `trusted` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 64 × 2 | f92e494 | `taketurns` | 16 | 1.103 | 1.14 | 0 of 1,447 | 50%, 64% | 64 |
| 64 × 2 | f92e494 | `taketurns` | 20 | 1.098 | 1.13 | 0 of 1,457 | 44%, 56% | 64 |
| 64 × 2 | f92e494 | `taketurns` | 24 | 1.090 | 1.12 | 0 of 1,467 | 40%, 56% | 64 |
| 64 × 2 | f92e494 | `fair` | 20 | 1.601 | 1.77 | 0 of 1,053 | 36%, 50% | 63 |
| 64 × 2 | f92e494 | `taketurns --paths 1` | 20 | 2.269 | 3.39 | 9 of 758 | 31%, 54% | 64 |
| 750 × 1 | c2faa09 | `taketurns` | 32 | 1.093 | 1.13 | 0 of 935 | 18%, 35% | 750 |
| 64 × 2, another set | 9cd488e | `taketurns` | 20 | 1.0995 | 1.14 | 0 of 1,468 | 43%, 63% | 63 |
| 64 × 2, that set | 9cd488e | `fair` | 20 | 1.602 | 1.83 | 0 of 1,076 | 38%, 53% | 61 |

The target of 1.10 holds from `--slow 20`, with no margin. At 16 a burst takes 83 ms, against 73 ms for ten racks in `sim`. Adding 25 µs of
jitter and 40 µs to each link in `sim` explains only 0.005 of the gap of 0.04, and the rest was not traced. A run on 1,000 machines was
too costly, and so was `fair` on 750.

### Faults under full load

`bench/hosts/larchmont.py --scenario larchmont-ecmp --duration 22.5 --faults` ran on 64 machines at `--slow 16`. Thirty jobs were relaunched,
a spine was killed, three machines lost their power, and three others were cut off, each for 1.5 s. The audit was clean in all three runs. In
each of the two under `taketurns`, about 135 GB arrived exactly once, 532 stalls were shown in time, and none of some 3,060 judged bursts
was over either bound.

The middle columns count the iterations after a repair until the bystanders' mean slowdown stays within 3% of that before the faults.

| commit, policy | before | relaunch | dead spine | power cuts | partition | after the last fault | whole run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f92e494, `taketurns` | 1.119 | 5 | 0 | 5 | 5 | 1.105 | 1.156 |
| f92e494, `fair` | 1.661 | 0 | 0 | 0 | 0 | 1.612 | 1.587 |
| 9cd488e, `taketurns` | 1.112 | **over 6** | 0 | **over 8** | 5 | 1.107 | 1.163 |

**Promise 4 holds after churn,** and in the first pair every job was at least 16% faster than under `fair`. `audit --against` refuses that
pair, because their listed outages differ by some milliseconds, so the figures come from each run's own audit.

**Recovery in 5 iterations was missed.** In the last run the next fault came before the jobs were back, at 1.153 after the relaunch and at
1.167 after the power cuts. The first run only just passes: against its final 1.105, the power cuts and the partition took 6. An outage stalls
every ring, so all 60 jobs resume together, and from a common start they take 6 or 7 iterations to settle even in `sim`. One run of each
commit cannot tell whether the change of the law or the other set of machines made the difference. A rehearsal with 3 racks on four machines
at `--slow 8` took 3, 0, 7 and 11 iterations.

## Collectives between machines

`bench/collective/between_machines.py` ran on four machines with two cores each, an MTU of 1,500, and tunnels that carry about 1.7 Gbit/s.
A cell gives milliseconds for a call of 4 KB and for one of 4 MB, at 9cd488e. Every answer was right.

| round trip, loss each way | call | Taketurns | Gloo on BBR | Gloo on CUBIC |
| --- | --- | --- | --- | --- |
| about 2 ms, none | all-reduce | 3.0, 237 | 11.4, 115 | 11.1, 104 |
| | all-to-all | 2.6, 65 | 2.1, 41 | 2.3, 37 |
| 10 ms, none | all-reduce | 16, 321 | 68, 147 | 69, 133 |
| | all-to-all | 11, 143 | 11, 54 | 11, 50 |
| 10 ms, 1% | all-reduce | 24 to 26, 586 to 995 | 101, 252 | 4 MB did not finish: over 4,000 |
| | all-to-all | 18 to 19, 203 to 211 | 22, 99 | not run |

The lossy cells of Taketurns cover three runs. The 586 and CUBIC were on another four machines than BBR and the other two, which gave 974 and 995.

**Large calls lose to TCP here, except to CUBIC under loss.** They also take 3 to 12 times Gloo's CPU, not counting the tunnels. Before 9cd488e
the lossy all-reduce took 1,189 to 1,310 ms in four runs, beside 293 ms for BBR. Without loss it took 349 ms at 2 ms (BBR 125, CUBIC 118),
and 350 and 360 ms at 10 ms (BBR 150 and 199). One path, a stated NIC rate and a queue budget of 50 ms each left it over 500 ms under loss.

The simulator reproduced the fault with one flow at 400 Mbit/s over 10 ms. Its slowdown was 1.16 on a clean path, 1.57 with 1% loss, 1.68 with
200 µs of jitter, and 5.58 with both. Jitter looked like a queue, so random loss counted as overflow. 9cd488e allows for a long path's jitter,
which removed only part of the loss on real machines.
