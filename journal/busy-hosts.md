# Busy hosts

Beside two spinning processes on each core, four jobs ran at 1.33 where kernel CUBIC gave 1.10 to 1.24. Training hosts are
busy, so that undid the product. The real figures below are from the kernel fabric at 1 Gbit/s, with bursts of 62 ms, on virtual
machines with Linux 7.3, a 2.8 ms slice and a 4 ms tick. Slowdowns count from iteration 5. docs/results.md has the current ones.

## The noise is absence

The first guess was false delay, to be cured by tolerance. A trace of every send, stamp, ack and timer showed otherwise. On
busy cores a lone job's delay passed its tolerance in at most 0.1% of samples. But the thread waited for its core for
milliseconds, and the NIC ran dry after 0.6 ms. Kernel TCP refills the NIC from softirq. These are the idle milliseconds of a burst:

| load on each core | sender absent | receiver absent | ack unread | sender's absences: median, 90%, longest |
| --- | --- | --- | --- | --- |
| none | 1.3 | 0.0 | 0.3 | rare |
| one spinner | 29 | 0.0 | 0.0 | 3.5, 5.8, 6.6 |
| two spinners | 67 | 0.3 | 0.4 | 5.1, 8.6, 10.2 |
| two bursty processes | 17 | 6.6 | 4.6 | 1.8, 3.4, 5.8 |

The simulator's `longest_absence` is modelled on this. With 6 ms it gave the old law 1.14 alone and 1.25 with four jobs.

## Each remedy by itself

These are a lone job's slowdowns under the old law, in two runs each.

| remedy | two spinners | bursty | kept |
| --- | --- | --- | --- |
| none | 1.17, 1.24 | 1.18, 1.15 | |
| the least of four samples | 1.30, 1.30 | 1.17, 1.15 | no |
| a loose window while uncontended | 1.16, 1.18 | 1.10, 1.09 | yes |
| a slice of 100 us, which needs no privilege | 1.14, 1.14 | 1.02, 1.03 | yes |
| **keeping the host's transmit queue filled** | 1.02, 1.02 | 1.02, 1.02 | yes |
| `SCHED_FIFO`, which needs privilege | 1.01, 1.01 | 1.01, 1.01 | as advice |

We expected the short slice to suffice. Beside spinners the thread still waits for a tick, apparently whenever it wakes before its
fair share is due. A window that was always loose made bursts late in `outages`, and sending on through silence under
contention doubled the rings' loss. The library does not take a real-time class by itself, since a fast sender would then
keep a whole core from the application.

## The queue must not cost a neighbour its bound

The prototype went back to queueing after 1 ms without a queue. In the simulator that broke the equal-share bound of 30 ms
bursts beside a long one, by up to 1.86 times against 1.34 with no queueing. The trace showed why. Whenever the short burst's
sender was off its core, the long one saw an empty link and committed another 6 ms. So the wait before queueing again had to grow.
The table has the worst burst of that case, and four like jobs, both with absences of 6 ms.

| the wait, up to one absence | runs over the bound | four jobs |
| --- | --- | --- |
| always 1 ms | 7 of 20 | 1.048 |
| as long as the contention lasted | 0 of 20 | 1.075 |
| what was delivered during it | 3 of 80 | 1.045 |
| that, less the time lost during it | 7 of 80 | 1.040 |
| **delivered less lost, over the whole burst** | 0 of 80 | 1.049, median 1.038 |

The last lets a job that has waited take over at once, and holds back only one that is ahead of an equal share. The first two
rows have three seeds of four jobs and the others twelve, so only the second differs beyond doubt.

## What else went wrong

- **A learned rate cannot turn bytes into time.** The prototype divided the transmit queue by the flow's peak rate. Acks bunch
  after an absence, and the new law's peak read 23% high, so the sender yielded to its own queue. It also fades between bursts,
  which made a sound NIC look faster than stated. The queue is now timed at the NIC's rate alone, stated or read from the driver.
- **Small batches never fill a queue.** A batch of 3 KB takes the sender as long as the wire, so at first nothing queued on real
  processes though all was well in the simulator. Batches now grow with the lead.
- **A reading can be short.** `tbf` holds a batch for up to its own time after the queue in front of it has gone. That showed as
  a false queue of 200 to 400 us, which ended the queueing. Allowing for it took a lone job under a quota from 1.05 to 1.03.
- **A reading can be long.** `SIOCOUTQ` counts packets that wait for ARP toward a dead host, so a reading only ever shortens what
  the sender expected. It is stamped after the call, since a thread that is descheduled in between would otherwise invent a queue.
- **One hiccup is not a busy host.** Judged by its longest absence, nearly every virtual machine was busy. With absences of 1 ms,
  half of rack-ecmp ran at 1.108 with queueing and 1.080 without. Now absences must take 0.5% of the time, which gives 1.071.

## Rings are not cured

A lone ring gains as a pair does, from 1.11 to 1.025 with absences of 6 ms. Four rings that contend stay between 1.25 and 1.30, with
queueing or without, and half of rack-ecmp with absences of 4 ms stays at 1.18 to 1.19. We tried three more conditions for queueing:
no lead of 10 ms over the job's slowest flow, a queue under 100 or 300 us, and no loose window. Each gained 0.01 to 0.05 on two
seeds, and none brought the turns back, so none was kept. A ring waits for whichever of its workers is absent, and its acks
wait behind its partner's queue.

## A NIC that is faster than the path

Nothing then stays in the host. Queueing in the switch instead is what CUBIC does. Our neighbours would read that as a price and
starve, so it was not built. `SO_TXTIME` and `SO_MAX_PACING_RATE` would hold paced packets in the kernel, but need `fq` or `etf`,
which this kernel lacks. `io_uring` with linked timeouts still needs a thread to run. So such a host needs either a shaper, which
makes it the case above, or priority. With a NIC ten times the link, beside two spinners, on an early version of the new law:

| | one job | four jobs |
| --- | --- | --- |
| nothing | 1.27 | 1.36 |
| `nice -n -10` | 1.04 | 1.14 |
| `chrt -f 1` | 1.009 | 1.015 |
| kernel CUBIC | 1.006 | 1.07 |

## Where the simulator flattered the new law

Its first version held a queue of about 10 us at 1 Gbit/s, in batches of 3 KB. On real hosts a burst's first sample comes 30 to
115 us late, from cold caches, so bursts began at 2 to 6% of their rate. The batches took a whole core at each end.

| least queue, least batch time | four pairs | four rings | bursty load | two spinners |
| --- | --- | --- | --- | --- |
| in the simulator, quiet | 1.01 | 1.02 | | |
| 5 us, 25 us | 1.03 | 1.26 | 1.23 | 1.33 |
| 60 us, 25 us | 1.02 | 1.20 | 1.24 | 1.29 |
| 60 us, 200 us | 1.02 | 1.04 | 1.02 | 1.14 |
| 150 us, 200 us | 1.02 | 1.09 | 1.02 | 1.06 |

Each cell is one or two runs of 12 s. Neither change sufficed alone. So a host now measures its grain, from how late its timers
are, and keeps its batches, its loop and its queue no finer than that. Without the floor on the loop's round trip, two spinners
gave 1.20 against 1.12.

Two gaps between the simulator and real processes were traced and not closed here.

- **Two PyTorch all-reduces on a link of 3 Gbit/s.** A leader that was a quarter done paid 0.6 to 1.1 of what equal shares cost, and
  0.26 to 0.42 in the simulator. The queue swung between 0 and 1 ms about a target near 0.1 ms. Each host's learned peak rate also
  seemed 1.3 to 1.6 times too high, by a factor of its own, which can outweigh a leader's advantage. Of about a dozen settings of gain,
  queue and bid, the best gave 0.43.
- **Kernel CUBIC in a buffer of 1 ms.** Its queue swings from empty to full every few milliseconds. The guard took each swing for a call
  to pause, and had a window of zero in about 30% of its samples. Bursts took up to 4.8 times their equal share.

## Untried

Physical NICs, whose `fq_codel` may drop from a queue of 8 ms; kernels before 6.12, which ignore the slice; and transmit timestamps,
which would give a packet's wait in the host exactly, and so need no rate. Endpoints that share a NIC see each other's queue as
they would see CUBIC's, and rely on the guard.
