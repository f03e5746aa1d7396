# One price for all the flows on a link

[The merged law](merged-price-law.md) took no turns at 400 Gbit/s, in long bursts, or on the whole mission at its true rate. Most causes that traces showed were the same:
**something that each flow estimates by itself entered its price or its weight.** A job is as slow as its slowest flow, so one handicapped flow in fifty is enough.

Figures are simulated, on two to eight tuning seeds, and runs are chaotic. "Rings" and "ranks" are the two 400 Gbit/s files with bursts and pauses cut to 40%.
Each gain is against the build just before that change.

## Causes and fixes

| What differed between flows | Fix | Gain by itself |
| --- | --- | --- |
| The learned buffer. Packets that overtook each other on hashed paths counted as an overflow. In a run that dropped nothing, flows learned 44 to 111 µs for 200, or kept 10 ms. Those that kept it allowed for 49 µs of noise and not 15, and took the link. | An overflow is forgotten once all its losses have proved spurious. | Over 70% of that run's samples keep the whole budget, against under 10%. |
| The level and the noise, which followed the measured jitter. A slow flow measures none. A weight of 1 also asked for only 5 µs of queue. | A fast flow's queue is 2.2 times longer, by at most 50 µs, whatever it measures. The knee counts the noise. | With the first form of it, rings went from 1.21 to 1.08 and ranks from 1.63 to 1.39. |
| The budget. A rank that lags spends more, so it bids less next time. Ranks of one job opened at 0.35 and at 0.64 for good. | A fast flow's long pause earns more. | Ranks went from 1.14 to 1.03. |
| The job's progress. A barrier message's one report stood for 10 ms, which is a whole burst, and cut that rank's weight to a quarter. | A report lapses after eight round trips. | Ranks went from 1.30 to 1.16, with a small change to the noise. |
| When the queue seemed empty. The first flows to see that refilled it, the others' drains failed, and they claimed against each other. | A fast flow leaves it empty for three times its length. | The loss in the first 0.4 s of ranks went from 8.2% to 0.17%. |
| The rate alone. A stated rate that was doubted in the first crowded burst stayed at 0.4 of the link's. | It recovers as the flow measures more. | The scenario overload had 8 to 14 late bursts of that flow, and has none. |

Four more changes came with these.

- **A gain of 0.4 for fast flows** took measured-ranks from 1.12 to 1.06.
- **The floor comes late only for long bursts of jobs that compute.** [For all bursts](late-floor.md) it had failed eight tests. With a wait of 0.6 solo times, a floor of 0.93 gave
  long-bursts 1.035 for 1.20, but a burst beside a `fair` job that never pauses broke the bound. At 1.63 that job broke it. It is 1.3.
- **A queue on the way back no longer speeds a flow up.** Applied to any rise of the round trip, that made false claims more common, so it needs a measured queue.
- **An erratic path's bends count as noise,** as in [an earlier law](delay-floor.md). A lone ring on 2 ms went from 1.24 to 1.17 with 100 µs of jitter, where `fair` has 1.16 and CUBIC 1.07.
  With absences of 5 ms too it went from 1.44 to 1.25, against 1.27 and 1.12. **With 1 ms of jitter it gains nothing** (1.47 to 1.44, against 1.29 and 1.31).
  On paths of few packets it gave the mesh 135 late bursts, so it does not apply there.

## What failed

| Idea | Result |
| --- | --- |
| A longer queue only where a flow measures jitter, to spare quiet hosts | Levels within a job ran from 130 to 290 µs. |
| Doubling a short buffer after some round trips without loss | Spurious losses shortened it again at once. |
| A knee at 0.35 or 0.45 of a fast flow's buffer | Less loss on two clusters, but ranks ran at 1.15 to 1.22. |
| No knee for slow flows | A crowd gained up to 0.12, and the mesh had twice as many late bursts. |
| The pause's bonus for slow flows too | The mesh had 18 late bursts for 10. |
| No budget | Ranks gained 0.22, but greedy lost 0.08, with three times as many bursts over the bound. |
| More weight by age and less by progress | Ranks went from 1.30 to 1.38. |
| A gentle opening for slow flows | FSDP on a lightly used link lost 1.28 times what it does under `fair`. |
| Patient drains for slow flows in a crowd | False claims were as common. |
| Not cutting the rate at once when a weight falls on a short path | That FSDP case went from 1.04 to 0.84 on 100 seeds, but three other tests failed, two of them narrowly. Its test had passed on ten seeds by chance, since four of ten such sets failed before these changes. It now plays 100, and is expected to fail. |
| A floor that the knee spares only at the usual level | No test failed, but 12% of bursts on a lossy cable were over the bound. |

## Results

A cell gives the slowdown, the loss and the bursts over the bound, on seeds that were not tuned on. The last row above was found on them, and cured on others.
The first two columns are mostly [earlier figures](merged-price-law.md) for the same seeds. **Uneven clusters gained nothing, and short buffers lose more.**

| Case | Release 0.3 | Before | Now |
| --- | --- | --- | --- |
| rings-400g, seed 1002 | | 1.24, 0.01%, 0 | 1.009, 0.06%, 0 |
| ranks-400g | | 1.38, 0.01%, 0 | 1.028, 0.01%, 0 |
| The five other files of equal jobs | | 1.009 to 1.028 | 1.006 to 1.018 |
| Clusters 1000 to 1006 | 1.403, 6.8%, 491 | 1.186, 0.55%, 51 | 1.187, **0.75%, 73** |
| true-80us, seeds 1011 to 1014 | 1.365, 18%, 38 | 1.117, 0.95%, 0 | **1.152,** 1.13%, 0 |
| true-200us | 1.260, 13%, 0 | 1.009, 0.04%, 0 | **1.052, 0.21%,** 0 |
| measured-rings | 1.123, 2.2%, 4 | 1.009, 0.06%, 0 | 1.016, **0.26%,** 0 |
| measured-ranks | 1.485, 22%, 31 | 1.205, 0.16%, 0 | **1.238, 0.40%,** 0 |
| lossy-cable | 1.292, 0%, 29 | 1.197, 0%, 0 | **1.222,** 0%, **10** |
| true-tcp | 1.284, 5.0%, 4 | 1.307, 2.7%, 9 | **1.392,** 2.0%, 8 |
| true-tcp, seeds 1021 to 1028 | | 1.575, 1.6% | 1.370, 1.9% |
| long-bursts, seeds 1001 to 1008 | 1.203, 0%, 0 | 1.177, 0%, 0 | 1.057, 0%, 0 |
| overloaded | 1.380, 0.10%, 0 | 1.385, 3.69%, 5 | 1.375, 0.03%, 2 |
| crowd | 1.194, 0.33%, 0 | 1.205, 0.65%, 0 | 1.207, **4.83%,** 0 |
| busy-hosts | 1.190, with 2 over | 1.094, 0.05%, 0 | **1.147,** 0.16%, **14** |
| greedy | 1.453, 0%, 0 | 1.461, 0%, 0 | 1.446, 0%, 0 |
| mesh-200, seeds 1001 to 1003 | 1.298 | 1.302 | 1.294 |

The last six rows are from just before the cure for lossy cables, which touches only fast flows. On 12 tuning seeds, crowd went from 1.292 and 2.8% to 1.240 and 1.9%.
On 24, busy-hosts went from 1.106 with 2 over to 1.118 with 3. So chance decides much of those two rows.

**The whole mission is not cured.** In its seventh iteration, on one seed, a job's slowest flow took 133 ms against 124 before and 60 alone. Its flows are more alike, but the jobs stay bunched.

On real sockets, three alternating runs of `bench/kernel/true_rates.py` gave these, before that last cure.

| Case | Before | Now |
| --- | --- | --- |
| Four rings at 10 Gbit/s | 1.025 to 1.032, with 2,300 to 4,000 drops | 1.023 to 1.032, with 3,200 to 5,700 |
| Four rings at 25 Gbit/s | 1.064 to 1.116, with 1,500 to 3,000 | 1.072 to 1.118, with 3,700 to 5,200 |
| One ring at 10 Gbit/s | 1.020 to 1.029 | 1.016 to 1.021 |
| One ring at 25 Gbit/s | 1.032 to 1.085 | 1.026 to 1.030 |

## Two alarms on slow links

On an overloaded machine, `equal-jobs-never-take-turns-on-a-long-link` failed two of three runs under this law. On an idle one, three alternating runs gave 190, 195 and 191 ms, against
191, 191 and 192 under the previous law and 191 alone.

The independent check `neighbours` is undecided. Under equal load, the previous law was 0.5% to 2% better in all three pairs. On the idle machine, five of six runs were cut short by a time limit of 80 s.
The one that ended, under this law, failed: 1.032 after 50 iterations, against 1.010 under `fair`.
