# A hard test for TCP

## The problem

The new law [weighed many weak signs of TCP](level-beside-tcp.md) in a mean, and lifted its level by that. Among Taketurns' own flows the mean never reached zero, so it flattened the weights.
Weights of 4 to 1 got shares of 1.7 to 1, and `crowd` ran at 1.18 against 1.055 with the signs ignored. Beside TCP it still failed ten tests of the bound.

**A contest is now on or off.** It begins when a queue outlasts every flow's drain, or keeps overflowing while the flow yields. The flow then claims a window that gives way only to loss.
[The manual](../docs/internals/control-law.md#the-guard) describes it. [What is left](#what-is-left) lists the misses.

All figures are simulated unless they say otherwise. They are of tuning seeds, and the law changed between rows, so compare only within a row.
"One job" and "four jobs" are the cases of `bound_test.cpp`: bursts of 60 ms at 400 Mbit/s beside endless TCP.

## Why the test is hard

In the old drains a starved flow drained for a few round trips, on a clock that depended on its own burst. It holds none of the queue, so its drain showed nothing unless the leader drained just then.

Now no flow lets a queue stand for longer than a common period, and one that is due **stays** in its drain for another period. By then all others are due too, whatever their phase.
Waiting is cheap, since a flow keeps half of its mean rate. The means of a link's flows add up to at most its rate, so that floor cannot hold a queue.

## The claim

| Design | Outcome |
| --- | --- |
| [A level that follows the residue](alternatives/contest_by_residue.cpp) | One job on 1 ms had 12 late bursts in 8 runs. The law's cut for loss fades over 90 round trips, so one overflow starved the burst. |
| [A part of the peak rate](alternatives/claim_of_a_rate.cpp) | Four jobs on 1 ms had 51 late in 36 runs. A starved flow has measured a low peak, so it claims little, and stays starved. |
| A rate that grows by the same steps for all | 1 late in those runs, but four jobs on 4 ms lost 12% of their packets. A rate does not slow down while the queue fills. |
| **A window with those steps** | They lose 4.4%, and one job loses 1.0% for 2.3%. |

## What each part gained

| Part | Without it | With it |
| --- | --- | --- |
| A fall to 0.35 counts as short, and the queue stays short for 1.5 round trips | A slow flow missed the dip: 261 verdicts in 18 overloads | 153 with their contagion, 23 without |
| Overflows count on a shallow buffer, also the queue's mere return to the top | One job on 1 ms: 5 and 4 late in 8 runs beside CUBIC and Reno | 1 and 1 in 20 |
| That return counts only in an overdue drain, and below 6 levels | 2,270 verdicts in 5 runs of jobs at 100 Mbit/s on 2 ms | None in 3 |
| A round trip's loss counts for at most a quarter | One job on 4 ms: 8 late in 36 runs | 2 |
| A short queue is 0.7 to 1 noisy levels, for 0.3 | `vm-stolen` 1.136, `vm-lone` 1.097 | 1.055 and 1.056. They are 1.042 and 1.052 with no drains. |
| Trust from drains that others made succeed | `route-change` loses 3.2%, `unlike` 4.0% | 0.3% and 0.02% |
| Trust also for a flow that never had the link, after one calm burst | `vm-unlike-jobs`: 17 verdicts and 22 late in 8 runs | None and 4 |
| Under lasting loss, a claim rises along its burst | `tcp-4ms` 1.250, four jobs on 4 ms 1.42 | 1.207 and 1.35, since they still take turns |
| A starved flow's few timings count for all the time between them | Four jobs on 4 ms: 8 late in 90 runs | 2 |
| A flood lowers the peak only after 0.8 s without a third of it | Four jobs on 4 ms: 41 late in 32 runs | 6, but a link that slows loses 11% for 5% |
| A claim that is behind aims at the whole link, and drains keep 0.8 of it | `tcp-4ms` 1.244, `tcp-16ms` 1.335 | 1.172 and 1.242. Release 0.5 has 1.211 and 1.277. |

## Ending a contest

This was the hardest part. Several claims leave TCP a window of a few packets, so **four jobs beside TCP look like six jobs whose TCP has gone.** What ends the second contest also ends the first, and the flows that leave it first then starve.

| Attempt | `tcp-gone`: slowdown and loss | Four jobs beside CUBIC on 4 ms |
| --- | --- | --- |
| Only drains end it | 1.71, 18% | 1 late in 16 runs |
| Heavy loss takes the credit away | 1.55, 8% | 82 |
| Much trust after any shared drain | 1.58, 8% | 9 in 12 |
| Deep drains at each overflow, once a dozen round trips have lost 6% | 1.55, 9% | 8 in 12 |
| The same after 6.5% over 200 round trips, then a truce | 1.61 to 1.67, 8% to 13% | 0 to 5 in 20 |
| **The same after 10%, and claims that take turns** | 1.64, 9%, where release 0.5 has 1.65 | 0 in 30 |

On the seeds of the other rows, release 0.5 has 1.56 to 1.60, and 7%. So the last design ends only a heavy flood, and makes a contest that lingers cheap.

## On real sockets

These are the rig's `vm-beside-tcp`: two rings beside an endless ring of CUBIC, on four cores that also ran simulations at idle priority, so they are only a guide. Cells give the mean call in ms, and its range over the seeds.

| Build | Taketurns | The jobs on CUBIC | TCP's part of the link |
| --- | --- | --- | --- |
| As it stands, seeds 1001 to 1003 | 400 (372 to 418), 100 late | 242 (211 to 267), 9 late | 78%, for 73% |
| A short queue of 0.2 noisy levels, and no margin for noise | 430 (419 to 442), 70 late | 244 (242 to 247) | 79% |
| A forced contest | 358 (345 to 372), 53 late | 229 (206 to 252) | 75% |
| The same with no drains, opening at 1.5 peaks and aiming at two links | 284 (279 to 288), 24 late | 252 (240 to 264) | 73% |

The last three are of seeds 1 and 2. **The target of 1.1 times CUBIC is missed, and not only for want of detection.** The likely cause is that a ring's step lasts a few round trips, so CUBIC sends it as one window, while a claim is paced.

## Wrong guesses

- **The verdict would be exactly zero among Taketurns' flows.** It is so in overloads of equal jobs, on chains and on meshes. A burst that opens during a drain, and a neighbour with a longer round trip or more noise, can still outlast it. Hence the trust.
- **Drains would show TCP on every buffer.** TCP whose NIC is as fast as the link holds only what others add, and on 1 ms its queue is empty every 40 ms.
- **Flows that claim do not drain in step.** They did. A bug ended each drain at the first timing without a new step down, and four remedies were tried against that bug.
- **Heavy loss is a flood of claims.** A single claim's first overflow loses over half of a round trip, or everything for 45 ms if it is sent at the NIC's full rate.
- **A verdict needs a residue above 0.8 ms, for the sake of real hosts.** A route that grew by 0.8 ms then starved its job, with 73 late bursts in 5 runs for 2.
- **A short burst may keep half of its peak in a drain.** Beside a busy host it was then late 4 times in 40 runs, for 12. But such floors add up to more than the link, and four short jobs beside a long one had 67 late bursts for none.
- **A search would find the constants.** Two regressions over 600 pairs of runs found about four. Reading traces found the rest.

## What is left

- **It is not small.** It has about 930 lines and 80 constants, where the design before it had 500 and 40.
- **Real hosts that lose their cores spoil drains.** Ten processes on two cores competed for about half of their time, and a small job had 20 of 56 bursts late, against 2 of 102 under release 0.5. Real training at 1 Gbit/s also shows some false contests.
- A contest can outlive its TCP in an overload, and then loses about a tenth of the packets.
- Slow links whose buffer the flows fill by themselves still see false contests, at 50 to 100 Mbit/s on 2 to 4 ms.
- A flow that starts behind TCP's standing queue takes it for the path. It then sees little queue, and gets about half of its share until the queue dips. That leaves 10 first bursts late in 10 runs of `tcp-gone`, for 4 in release 0.5.
- TCP that comes in bunches, as a ring's does, counts as noise. The level then rises to the buffer, and no drain fails. The flow gets about a third of the link by that level alone.
  Next, try several slow bursts in a row behind a queue that was there at their opening as proof, and a claim that sends its window unpaced.
