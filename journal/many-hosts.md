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
