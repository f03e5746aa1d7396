# What a flow has learned wears off

**The problem.** Five faults had one cause: something that a flow had learned outlived its reason. Each estimator faded by packets, spans or time spent sending, of which a small or slowed burst earns next to none.
And some beliefs prevented the very measurement that would have refuted them.

This page also says where the work on the bound stands. Figures are simulated. Seeds below 1000 were used in tuning.

## The gate

`bench/gate OLD_PROGRAM FIRST_SEED` is the one command. A change may give no row of the scorecard more late bursts than fed8bf37 has, beyond chance.

**The commit after fed8bf37 seemed to have raised the clusters' late bursts from 394 to 627. It had not,** since those were different clusters.

| Late bursts | fed8bf37 | The commit after it |
| --- | --- | --- |
| Clusters 2000 to 2013 | 825 | 627 |
| `unlike`, seeds 3000 to 3039, and then 3040 to 3099 | 8, and 9 | 32, and 7 |
| `true-tcp`, 3000 to 3099 | 122 | 166 |
| `tcp-gone`, 13 to 108 | 93 | 121 |

Its other rows were no later, beyond chance. The gate counts bursts as independent, but they are late in runs: two cases made 25 of the 32 in `unlike`. So confirm a failed row on 60 more seeds.
Switching off that commit's changes one by one, for seven of them, left the worst cases of `unlike` and `true-tcp` as they were, so no cause was found there. The tests that it changed in `tests/sim` and `tests/unit/control` are all as strict, or stricter.
One expected failure, `Ports.OpenBug*`, went from twelve dead paths to six.

`true-tcp` was mended by [a fault that both have](bugs/contest-lapsed-on-a-fast-link.md).

| A burst that opens on an empty fast link ends its contest | `true-tcp`, late on 60 seeds | `true-1ms`, lost |
| --- | --- | --- |
| In fed8bf37 | 4.1% | |
| From 4% of lasting loss on, as it was | 5.1% | 0.7% |
| From 8% | 4.3% | 1.5% |
| **From 12%** | 3.8% | 1.7% |
| Never | 3.5% | |
| It does, but competes again if 0.25 or 0.15 of the buffer refills | 5.4%, 3.6% | |

### The law with these cures

These are of seeds that no tuning used, from just before [the last fix](bugs/small-bursts-made-a-large-one-flood.md).

| Late bursts | Now | fed8bf37 |
| --- | --- | --- |
| Clusters 4000 to 4013 | 98, with 0.6% lost | 354, with 1.5% |
| `policer`, 4000 to 4011, and then 4012 to 4071 | 23, and 23 | 8, and about 31 |
| `vm-unlike-jobs`, the same | 53, and about 250 | 25, and about 290 |
| `true-tcp`, 4000 to 4011 | 8 | 8 |

On the 12 seeds, the gate failed those two rows for late bursts, and `crowd`, `policer` and `queues-vm` for speed. The commit before the cures had as many late there, and the 60 further seeds passed.
**`crowd` is slower than in fed8bf37 on most sets of seeds, by 0.01 to 0.1, and `policer` by about 0.03.** Both were before the cures too. The mean slowdown of all rows is 1.164, for 1.162.

## All that is learned

"Sending" is time with data and timings, of which each counts for at most a round trip.

| Who | What | Its limit | How it fades |
| --- | --- | --- | --- |
| `BestRate` | The rate alone, of an endpoint and **of each flow** | A burst's is at most **what its slowest flow allows.** | It halves in 28 s of sending, **and is forgotten after nine bursts below 0.7 of it.** |
| `BurstLearner`, `SizeForecast`, duty | Sizes and pauses | A burst that outgrows its size has a weight of 1. | Within 32 bursts |
| `BurstAccount` | That a stream is in the background | **It has a weight of 1.** | When its backlog is empty |
| `TurnPolicy` | The last burst's loss, the usual lead, and a vain lead | | In one burst |
| `Sprint` | That sprints are vain | A rest of 4,096 times 40 round trips | When the best rate rises |
| `Deference` | A queue for each host | 16 proofs | Half a proof for each burst that is fast **or waits.** Vain waits bar it for up to 1,024 bursts. |
| `PeakRate` | The link's rate | The NIC's | Downward only after a flood below a third of it. **The flow starts again after three bursts without a queue or loss.** |
| `LastBurst` | The opening rate | The peak | In one burst |
| `RateLaw` | The cut for loss | 8 | In 90 round trips, by half in each pause, **and after three bursts without loss** |
| | What a small burst sends at once | 2.5 MB | It doubles after each burst without loss. |
| `LossGauge`, `Policer`, `PolicerRests` | A policer, and heavy loss on a cable | 96 packets a second | In 2 s of sending or 240 packets, **or after three bursts without loss** |
| | Light loss on a cable, and the longest queue | 9% | In 2,000 packets or round trips |
| `LossFloor` | A least rate | 30 kB in a round trip | In 2 s |
| `ShortBuffer` | A lasting cut | 5 | In 4 s of sending |
| `PathNoise` | Swings and stalls | 80 levels | In 6 s of sending |
| `PathDelay` | The empty path's delay | | At once downward. Upward by `RouteCheck`, or in 30 to 60 s. |
| `Contest`, `Claim` | That TCP is there | A credit of 1.5 | In four drains that succeed, or 75 periods without a queue |
| `OverflowWatch` | The buffer | | At the next loss |
| `Contest` | Trust | 1 | At each sign of TCP |
| `Contest`, `Throughput`, `JointRate`, `UnmetLimits` | That it has competed, its best unhindered rate, the joint peak, and its largest burst | | **Never.** No case that shows harm is known. |

## The property

`PassingFault.WearsOff` gives a lone job a random path, size and fault. From 20 iterations after the fault, its bursts must be within 10% of those of a job that never met it, plus a third of a round trip.

| Of 1,200 paths on fresh seeds | Over 10% slower | Over twice as slow |
| --- | --- | --- |
| Before | 44 | 14 |
| With `UnmetLimits` | 17 | 0 |

**My first form made a lone job lose 30% of its packets.** It counted every burst, so 30 messages of 200 bytes made the flow doubt its peak, and the next large burst went at once. Next only a burst of half the usual size counted, but that size faded, and a tester found the same flood after 400 small bursts.
Now it takes half of the largest ever, so a job whose bursts have shrunk for good keeps its peak. Against loss, a burst of six round trips counts too.
It also counted only pauses of 16 round trips, which a long path never has.

## The best rate

A rate that is too high only makes a job's floor early, which helps its bound. So each way to lower it costs late bursts.

| Late, on 40 seeds | `unlike` | `vm-unlike-jobs` |
| --- | --- | --- |
| Before | 0.05% | 0.89% |
| Each flow's own rate with a margin of 1.1, no bunched acks, and only the last 9 to 18 bursts | 0.09% | 1.37% |
| The same, but forgotten only below 0.7 | 0.06% | 1.63% |
| That, with bunched acks | | 1.38% |
| **That, with a margin of 1.3** | | 0.84% |

A flow's rate counts only from its second burst on, since its first may have had a share throughout.

## What is left

- **Rings of small bursts stay up to twice as slow** on one path in 70. One rank has measured its link, and paces. The other has not, and sends at once, so the first one's acks wait behind that with its window shut. A window that allows for the last burst's delay on the way back would do half.
- **The property has only lone jobs.** Jobs that share a link, and changes that last, need it too. Three rings on a link that slowed to 0.43 ran as fast as those that were born there, but lost 0.4% for 0.05%.
- **Tiny bursts on an overloaded short buffer** are most of the clusters' late ones. Cluster 2008 fell from 535 to about 160 once they forgot false policers. In the rest, large flows keep the buffer full, and any loss makes a tiny burst late.
  Taking no policer and no peak from a burst that went at once and lost packets gained nothing. Try a quicker repair of a lost tail, or more room in `ShortBuffer`.
- **Twenty endless flows make a neighbour late** at 100 Mbit/s, by [up to three shares](bugs/endless-sends-were-one-burst.md).
- **A burst of 1 kB took 47 shares** in a random scenario, since it lost its packet to a false contest among first bursts at 50 Mbit/s.
- **Not begun:** generators for shallow fabrics, two halls and experts' all-to-alls, TCP behind a policer, the safety net beside TCP, and the noisy paths and older scripts on real sockets.

### The relaunch

`Relaunch.OpenBug*` shows it in the simulator: 30 rings that start together on 300 Mbit/s lose a third of their packets. Without any contest they lose 0.03%.

A trace showed the chain. Most flows begin behind the crowd's queue, so a drain leaves 1.5 to 3 ms. One early flow, which has twice its share, takes that for TCP and claims 2.5 times its peak.
That overflows the buffer, and every newcomer competes at its first overflow.

| Change | Lost, on 6 to 16 seeds | Late beside TCP |
| --- | --- | --- |
| None | 35% | |
| A lower least claim, or no first sprints | No gain | |
| No verdict while the queue falls, and a drain that may rise once | 34% | No fewer |
| That, and no quick verdict after a drain has succeeded | 12% | `tcp-4ms` 1.5% for 0.8% |
| No quick verdict if the first three round trips met an unusual queue | 13% to 18% | `tcp-gone` 141 for 117 |
| A flow begins with trust if the queue rose by twice the usual in them | 20% | `tcp-gone` the same |
| [The same if it was three times the usual](alternatives/a-crowd-begins-with-trust.patch) | 4% to 5% | `tcp-gone` the same, `tcp-16ms` 56 for 37, and first bursts that join TCP and two claims 34 for 16 |

None was kept, since the relaunch keeps the bound and each cure breaks it elsewhere. **A newcomer cannot tell a crowd from TCP by its first queue.**
So go after the first claim next: a flow that has a quarter of its peak and has lost nothing need not claim 2.5 times that peak at once.
