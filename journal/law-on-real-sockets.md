# The law on real sockets

**The problem.** [The new law landed](landing-the-law.md) on the simulator's word and that of real machines without TCP. Its final form had never met the kernel's TCP, a real policer or the rig of noisy paths.
Played there, it took turns on every path, and starved or was starved in four cases. Two are better now, and two are not.

Simulated cells give the slowdown and the part of the bursts that were late, on seeds that were used in tuning. Compare only within a table.

## The targets

These are three alternating runs on 32 quiet cores and fresh seeds, with the cures below. [The results](../docs/results.md#jobs-that-share-a-link) have the commands.

| Case | This law | Release 0.5 | Target | Attempts |
| --- | --- | --- | --- | --- |
| The rig's rows that miss, of 24 | 5, 6, 5 | | None, but one | The next three rows |
| Sharing calls over lone ones, without TCP | Within 1.1 in 29 of 33 runs, and at most 1.43. None was late. | Up to 1.8 | 1.1 | [Levels, drains and the shift](noise-at-any-rate.md), and [a wider window and a gentler lead](many-jobs-on-many-machines.md) |
| A lone call over the faster TCP's | 0.97 to 1.16 | 1.10 to 1.53 | 1.1 | The same |
| Two jobs' call on `vm-beside-tcp` | 462 to 604 ms | 441 and 467, and one run failed | 1.5 times CUBIC's 213 to 267 | [Below](#a-ring-of-tcp-between-noisy-machines-not-cured) |
| `rings:10` | 1.024 to 1.029 | 1.019 to 1.031 | 1.02 | [Noise on fast links](noise-at-any-rate.md), and [short buffers](short-buffers.md). Neither was tuned on real sockets. |
| `rings:25` | 1.08 to 1.13 | 1.05 to 1.08 | 1.04 | The same. A lone ring takes 1.08 there, so the hosts cost most of it. |
| `cubic-fifo:10`, late | 16 of 67 | 23 of 36 | None | [Below](#tcp-that-locks-a-flow-out-of-a-fast-link) |
| `bbr-fifo:10`, late | 26 of 69 | 26 of 54 | None | The same. Its tuning runs had 9 of 59, so the runs vary widely. |

The five scripts for long paths and fair queues passed twice, and so did that of an understated burst. With two of its four cores kept busy, the demo ran at 1.02, and `fair` at 1.07, in one run.

## TCP behind a policer

CUBIC got 0 to 5 of 200 Mbit/s beside one transfer, and 30 to 75 under release 0.5. [We had guessed](sharing-a-policer.md) that the flow bore too much loss because it misjudged the rate.
But real CUBIC does not adapt to a policer at all. Even alone, it empties the bucket, loses a whole window, and waits 200 ms. **It gets exactly the tokens that pile up meanwhile,** so no price helps while the bucket stays empty.

So a flow that has sent for 0.3 s without a pause now **rests** below the policer's rate, and further once a loss shows another sender. A short trial from one loss to another measures that rate. Jobs that pause are not touched.

| Design | CUBIC's Mbit/s in each run | Simulated, long bursts behind a policer |
| --- | --- | --- |
| None | 0, 1, 1, 1, 1 | 1.19, 0.4% |
| A fixed limit of 100, 130, 160 and 185 Mbit/s, to find what CUBIC needs | 123, 81, 87, 56 | |
| Rests of 0.7 s at 0.95 of the rate, or 0.8 beside another sender | 26, 32, 52, 80 | 1.21, 0.1% |
| They outlast a false search for a smaller MTU, and keep 0.75 | 77 to 83 in four. Later 38 to 93 in six. | 1.23, none |
| They go on for up to 3 s while there are losses | 42 once, and over 50 in ten | 1.25, 0.1% |
| The same, but that search ends them | 0 to 87 in eight, of which three under 15 | |
| **They outlast it, keep 0.68, and end with the heavy loss** | 38 once, and 55 to 91 in ten | 1.31, 0.3%. Release 0.5 has 1.33, 0.2%. |

**A fault that the rests brought.** During a spell of 40% random loss, a trial measured 1.6 Mbit/s. Only a loss could raise that, so the flow then crawled on a clean link for seconds. A limit now ends 0.2 s after its rest, and only a trial with heavy loss begins the next.

The target of a quarter of the link is missed in about one run of ten. The start floods the policer for up to half a second, and CUBIC then backs off for much of the four seconds that are measured.

## TCP that locks a flow out of a fast link

At 10 Gbit/s on 300 µs of buffer, some jobs never ended a burst. The flow sat at 1% to 5% of the link, and still lost a fifth of its packets, since TCP refilled the buffer at once. Each overflow emptied it, so every drain succeeded.
Jobs on CUBIC ended no burst there either, at 5 Gbit/s on four cores. The simulator's TCP does not do this.

We first took it for a fault of detection. But a forced contest was as late, since its claim gave way to that loss too. It needed both:

- **Starvation is proof.** The flow has under 0.3 of the link for about six periods, at a price of 12 levels, counting its cut for loss.
- **A claim that stays under a fifth of its peak, and still loses a tenth, keeps half of the link for a while.** TCP then loses too, and backs off.

Cells give the late bursts of three runs of 4 s on 32 quiet cores.

| Design | `cubic-fifo:10` | `bbr-fifo:10` |
| --- | --- | --- |
| Before | 17 of 34, with a starved job in two runs | 35 of 44 |
| **Both** | 13 of 55 | 9 of 59 |
| Both, from a twentieth of loss and 0.3 of the peak | 16 of 55 | 8 of 64 |
| The same with proof in two periods | 12 of 51, with a starved job | 12 of 58 |
| A forced contest that always keeps half | 0 of 76 | 17 of 59 |

At 5 Gbit/s on four cores, the proof alone left 10 of 18 late beside CUBIC, and a forced contest alone 11 of 14. With a least claim of 0.3 that had 2 of 26, and with 0.5 none of 30.
TCP's slowdown was at most 1.9, so it kept more than half of its equal share.

**Every claim could keep half,** which also took the simulated `true-tcp` from 6.8% late to 2.7%. But a false contest among twelve senders then lost 19% to 40% of its packets, for 3%.
What is left beside CUBIC is the time to convict, and contests that lapse when drains succeed. Try keeping a contest on while its claim keeps half.

## A ring of TCP between noisy machines: not cured

On `vm-beside-tcp`, two jobs' calls took about 800 ms on four cores, against 230 on CUBIC and 360 to 580 under release 0.5. TCP's bunches count as noise, so the level rises from 3 ms to 13. The queue then looks like one ordinary neighbour's, and it moves from host to host, so drains succeed.
The job has never had the link, so it does not even know that it is late. [A row for the simulator](alternatives/starvation-on-slow-links.patch) shows the same, with 42% late.

| Attempt | Two jobs' call on the rig, in single runs | Simulated |
| --- | --- | --- |
| None | 810 to 1,190 ms | 1.55, 42% |
| No lead over the job's slowest flow | 990 | 1.42, 30% |
| The same, and four times the peak as a ceiling | 550, 1,020 | |
| A fixed weight of 4.5, as if the burst knew that it was late | 425, and 375 with that ceiling | 1.22, 12% |
| No drain at another flow's fall, on noisy paths | | 1.58, 43%, for 1.61 and 47% |
| Starvation as proof | | 1.53, 39% |
| A forced contest | 431 | |
| The same, opening at its last claim | 343, 353 | 1.20, 1% |

**So a contest would do most of it, but nothing that a flow measures justifies one.** These are the medians of a burst, beside TCP and among Taketurns rings that overload hosts with stolen cores.

| | Queue both ways | At the opening | Level | The queue's deviation | Share over peak |
| --- | --- | --- | --- | --- | --- |
| Beside TCP, on the rig | 48 ms | 37 ms | 13 ms | 10 ms | 0.4 |
| Beside TCP, simulated | 33 | 19 | 14 | 7 | 0.5 |
| Taketurns alone, simulated | 37 | 13 | 14 | 10 | 0.5 |

A false contest took such rings from 1.27 to 1.60, and lost 14% of their packets. Only the link's true rate tells the two apart, and the flow beside TCP has never seen it.
[Earlier attempts](hard-drain-test.md#on-real-sockets) got 400 ms, when the level stopped at 4 ms. Its second step, which [real machines need](noise-at-any-rate.md#what-failed), cost this case.

## TCP in bunches on a slow link: not cured

Short TCP transfers, or TCP on hosts that are short of cores, empty a long queue often enough for drains to succeed. A job beside real BBR on overloaded cores took 5 to 20 equal shares, and 0.83 on idle ones.

| Design | Beside short TCP transfers | `crowd`, and its loss |
| --- | --- | --- |
| Release 0.5, where this law has 1.36 and 7% | 1.46, 9% | |
| This law | 1.40, 6.4% | 1.137, 1.6% |
| [Starvation as proof at any rate](alternatives/starvation-on-slow-links.patch) | 1.28, 1.5% | 1.132, 1.8% |
| The same at 6 levels | 1.24, none | 1.31, 15% |
| The same at 12, but only under lasting loss | No gain | |

The third row looks good, but it can convict a crowd whose queue empties in every drain, and a test forbids that with reason: such a contest spreads. It is the best candidate for a next step.

## False verdicts

| Fault | Cure | Before | After |
| --- | --- | --- | --- |
| One Ack reported a span's losses with no timing among them, so a full queue passed for a policer. | A span begins with the latest queue. | Three jobs behind a shaper's large bucket resent 51% to 74%. | 12% to 29% |
| That verdict outlasted a standing queue. | Loss behind one ends it. | 12% to 29% | 9% to 11% |
| On a long path, the overflow that ends an opening came after the seven round trips that are excused. | From 1 ms of round trip on, they count from the first unusual queue. On shorter paths that made a first burst beside TCP late. | `long-trip` 1.229, with 2.4% lost | 1.191, with 0.1% |

## Claims under lasting loss

A test once held a claim that keeps losing 5% to 0.3 of the link. It was loosened to 0.7 when claims began to take turns, and the law gives 0.52. Its limit is now 0.55.

| Attempt | The test | `tcp-4ms` | `tcp-gone` |
| --- | --- | --- | --- |
| None | 0.52 | 1.229, 0.9% | 1.517 |
| Lasting loss slows growth three times as much | Under 0.3, but an early claim is no longer smaller than a late one, which the test also asks | 1.303, 0.8% | 1.537 |
| Lasting loss deepens each cut, at three sizes | 0.42 at best, with the same flaw | 1.221 to 1.237, 0.6% to 0.8% | 1.522 to 1.526 |

Neither passes the whole test, and neither ends a contest sooner.
