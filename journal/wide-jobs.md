# The weights, for wide jobs and hashed paths

**The problem.** [The new law](one-law.md) ran `rack-ecmp` at 1.14 against release 0.5's 1.05, and a ring alone on its link yielded to itself. Wide jobs found their turns late, and their bound was tight beside restless neighbours.

Figures are simulated, on seeds 1 to 5, **which were used in tuning.** The loop and the drains changed on the same day, so compare figures only within one table. One run of `rack-ecmp` varies by about 0.015, and one of `wide-ecmp` by 0.03.

## The lead

A flow that is ahead of its job yields. Without that, `rack-ecmp` ran at 1.23. But a report was up to four hops old, and its age counted as a lead. The allowance for that was the flow's rate times two round trips, so a flow that yielded lost its allowance and yielded more.

Each report is now kept as a gap to where the worker stood when it was made. That alone took `rack-ecmp` from 1.137 to 1.113, and `RingsOfFour` from 0.99 of `fair`'s loss to 0.62. A slope of 20 in place of 11 then gave 1.099.

**Still open.** A pipelined ring's flows are ahead of each other by design. Between real machines a lone ring still had a median log weight of -3.

## The floor

With no floor, `rack-ecmp` ran at 1.068 and `mesh-200` at 1.277, against 1.113 and 1.336. The floor must match the most that a neighbour can bid, so among late bursts it flattens the order whatever its shape. Only its onset is free.

| Shape | `rack-ecmp` | Elsewhere |
| --- | --- | --- |
| Quadratic, with half at 1.05 solo times lost | 1.103 | |
| Release 0.5's weights on the new loop | 1.198 | They are no cure by themselves. |
| The whole weight grows with age | 1.118, beside 1.113 | `mesh-200` gained 0.02. |
| **Quartic or steeper, with half at 1 to 1.25** | **1.076** | 13 late bursts on 30 random links, against 32 before and release 0.5's 18 |
| The same, rising along the burst | 1.062 | A greedy neighbour's burst took 2.8 equal shares. |
| The same, with time behind a crowd's price excused | 1.084 | No gain. |
| Lateness against half speed, `age - 2 done` | 1.080 to 1.104 | 28 to 50 late on those links |

**A wrong guess.** A search in a fluid model chose the last shape from every start. It takes half of a link at any price, and no more. In packets, a job that has measured half of its link then settles for a quarter.
That model also wanted an income of 9, which made 24 bursts late beside restless jobs. Its one finding that held is the concave turn: a power of the progress needs a lower floor than an exponential with the same range.

An opening had a short burst's whole weight, so each step of a follower passed the leader. With only a floor, `BlockingCallForEachLayer` went from 0.67 to 0.10. That floor is twice as high and comes sooner, or 15 small bursts after large ones were late.

## Size, and the rate alone

`mice-and-elephants` needs bursts of 28 ms far above those of 160 ms. The inverse of the solo time gave 1.131, its square 1.113, and counting a burst of few round trips as near its end 1.101.

The square broke three other things, each because a job's best rate may be only its share.

| Fault | Cure |
| --- | --- |
| A first burst guesses four times its best rate, so it bid 16 times as much, and held its floor to its end. | The guess counts only toward lateness, and fades. A first burst has the budget of a job that never pauses. |
| In an overload, one job measured a third of the link, got its floor 200 ms late, and so never measured more. Up to 44 bursts a run were late by the replay. | After a burst that has lost over a solo time, a job believes a stated rate of up to eight times its best. None was late in four short runs. Taking an empty queue as proof of the rate failed, since drains empty it. |
| A crowd of short bursts overflowed a chain's buffers of 2 ms: 59 late, 3.8% lost. | The budget counts the time that bursts really took, and trunks beyond two. Short bursts make up less for their trunks. About 4 were late in a shorter run, with 0.6% lost. |

The second trap is only eased. Among three jobs that never pause, one that has measured half of the link still makes 8 bursts late in 30 runs. Doubting the best rate sooner, for longer and from the first burst left 3. With no stated rate nothing eases it.
A measure of the link that needs no turn, or a floor that does not rest on the solo time, would end it.

## Trunks

A job on three busy links must win all three at once, and one whose other trunks are empty must not starve its neighbour.

| Factor | `three-bottlenecks` | Late beside an idle long route |
| --- | --- | --- |
| Trunks to the power 0.9 | 1.117 | None |
| To the power 1.4, and 2.6 | 1.032, 1.018 | 59, 94 |
| A power that rises along the burst | 1.017 | 94 |
| The rest of 2.6 by the time lost, on the whole weight | 1.023 | None, but it lifts followers, and `rack-ecmp` lost 0.02. |
| **The same, on the turn only toward its end** | **1.022 to 1.030** | **None** |

## Hashed paths

A screen of 12 to 18 constants at once never moved a wide case by more than 0.03 through one weight. Plots of all flows found the causes, and none was the weights.

1. **The paths' unequal queues counted as the hosts' noise.** Flows on one link had levels from 0.2 to over 2 ms, and the least recent delay was the emptiest path's. On hashed paths 30% to 45% of samples are overtaken, and between real machines 2% to 10%. So spikes no longer count where many are.
2. **Departures were smoothed over too few paths.** A lag of 0.35 round trips in place of 0.15 gained 0.12 on a short `wide-ecmp`. Hashed flows now use 0.4.
3. **Each dip of one path looked like another flow's drain.** Flows drained for a quarter of their time, and `wide-ecmp` ran at 1.13 against 1.07 without drains. A calm hashed flow now begins none behind a usual queue.

**A cure that was a fault.** A common level four times as high gave `rack-ecmp` 1.05, so hashed flows on slow links got one. In a mesh some flows have only one path, and those then starved: 45 bursts a run were late by the replay, and none without it.
It was in for an hour because the mesh's test is slow. Nothing that only some flows on a link can see may enter their price.

With a lag of 0.55, one of six hashes of two paths that differ by 5 ms took 3.4 s for a burst of 85 ms. That was not traced, and 0.4 may only hide it.

## Flows that divide one bid

A flow with a sixteenth of a bid took its own peak for the link's rate, and subtracted 370 µs from the queue where its rival subtracted 74. Sixteen first windows also filled a buffer of 10 ms. With both mended, an all-to-all took 0.90 of a ring's time in place of 0.56.

Two such jobs still locked together often. [Turns for groups](turns-for-groups.md) has the cause.
