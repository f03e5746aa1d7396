# The new law before it landed

This is where the law stood while it was still a patch. [The landing](landing-the-law.md) says what became of these faults.

## The scorecard

Run `bench/scorecard SEEDS taketurns '0.5:--program OLD' --gate`, where `OLD` is built without the patch. Seeds 1001 to 1006 are used. On the last three, the geometric mean is 1.151 against release 0.5's 1.194, and these 5 rows of 49 fail.
None of them was traced.

| Row | The patch | Release 0.5 | Where |
| --- | --- | --- | --- |
| `equal` | 1.066 | 1.014 | Seed 1006, in which `three-bottlenecks` has not settled |
| `long-trip` | 14 late, at up to 5.8 shares | 3 | Seed 1005 |
| `vm-unlike-jobs` | 18 late, 1.4% lost | 4 | Seed 1006 |
| `true-tcp` | 1.334, 13 late of 56 | 1.258, 1 | All three seeds |
| `tcp-16ms` | 1.234 | 1.182 | |

It gains most on `vm-caps` (1.055 against 1.301), `far-80ms` (1.043 against 1.341), `measured-ranks` (1.017 against 1.320) and `tcp-vm` (2% late against 21%).

## Tests that fail

9 of the 1,774 tests that play the law fail, with their limits unchanged. The others were used in tuning, so they flatter it.

| Test | Margin | Cause |
| --- | --- | --- |
| `Overload.LateStartersWaitTheirTurn` | 46 late by replay, and one seed breaks the bound | Probably the rate alone |
| `ShippedScenario.*/overload`, `Bound.*/AfterABriefPause` | One late burst, and one seed | The rate alone |
| `Cluster/EveryShape.TakesTurnsWithItsLike/3` | 1.70 for 1.25 | It settles in about three runs of four. |
| `BusyHost.ShortBursts*` | One late burst | About one seed in 17 has one. |
| `Sampled.*/long_bursts_beside_a_ring` | 0.18% late for none | Not traced |
| `Sampled.*/route_change_beside_a_neighbour_starves` | 0.21% for 0.2% | Not traced |
| `Hints.JobsThatTrainTwoModels*`, `Hints/FalseHint.*/ComputesOnlyForAnInstant` | 1.5% and 0.1% | Not traced |

These pass, but have lately come and gone with any change: `Turns.AJobThatChanges*`, `Sharing.FairLeavesAnOffsetAlone`, the styles `Fsdp` and `Pipeline`, `cluster_on_a_shallow_chain`, and the jobs beside TCP on 1 and 4 ms.
`docs.snippets` fails, since the two snippets about hints have no test, and so does the linter, on a loop in `peak_rate_test.cpp`.
Some of the patch's tests are too weak. The ports of `unlike_hosts_test` allow 0.05 where it allowed 0.015, `GivesWayToLastingLoss*` was loosened from 0.3 to 0.7, and `test_nested_passes*` no longer judges the burst.
Most tests of the contest and two of the peak were never seen to fail.
The tests in real time, of PyTorch and with sanitizers were not run on the last commits, and nor were `bench/clusters` and the rings at true rates.

## Worse than release 0.5, though no test fails

These were measured a few commits earlier.

| Case | The patch | Release 0.5 |
| --- | --- | --- |
| `sharing/guard-takes-a-crowd-on-fast-nics-for-tcp.sh`, pinned to two cores | The flows compete with each other, and the small job has 20 of 56 bursts late. | 2 of 102 |
| Real DDP jobs without hints, at 1 Gbit/s | 1.14 to 1.23, with false contests and 7% to 16% sent again | 1.09 to 1.19 |
| Jobs that hardly pause, at 1 Gbit/s or less and a round trip of a millisecond: the known issue `self-made-noise` | A neighbour's bursts take up to five shares. | 1.1 |

Beside endless CUBIC it misses its target: a call on the rig takes 400 ms against CUBIC's 242. `sharing/policer-is-flooded.sh` still fails.
[Between real machines](law-between-machines.md#the-law-as-it-stands) it is far better than the old law, and about level with CUBIC among its own jobs.
Behind a policer it has 0.7% of its bursts late on fresh seeds, against 0.14%.

## What to try next, in this order

The first three are one fault: **something that a starved flow measures differently still sets its bid.** Changing constants has only traded the failures, so cure these first.

1. **The rate alone.** A job that has never had the link takes its burst for a long one. Its weight falls with the square of that error, and its floor comes late, so it never measures more.
   Let the size's weight depend on bytes, or on the rate by a power of at most 1. The flow's peak is often twice the endpoint's best rate, and is not used for this yet.
2. **The noise.** A fast flow sees spikes that its starved neighbour misses, and four times the level is 36 times the weight. With `--law level_in_noises=0`, 13 bad mixes had 13 late bursts for 57.
   No allowance for packets or batches cured that without costing `vm-caps` its turns. Try counting spikes only as far as stalls confirm them, or measure them from probes, which all flows send alike.
3. **False contests on real hosts.** Count no drain during which either host was off its core. [A larger short queue](alternatives/drains-allow-for-uneven-hosts.patch) ended them among DDP jobs, but hides a route that has grown a little.
   [With less margin](alternatives/drains-with-less-margin.patch) beside it, that test has 0.5% late for 11%, and its limit is 0.2%.
4. **Trace the five rows above,** `true-tcp` first, since it fails on every seed.
5. **Drains cost turns.** Without them, FSDP jobs lose 5 to 15 ms less in an iteration, and a lone group of 64 on 2 ms runs at 1.36 for 1.50. A lone ring also still yields to itself.
6. **Shrink it.** `src/control` has about 4,400 lines and 240 constants, for targets of 3,000 and 50. It had 3,438 before this work, and 926 of the lines are now the guard's.
7. **Before it lands,** play each row of the known issues again, bring the results up to date, and run it between real machines.
