# Playing the gate on the landed law

**The problem.** The law [landed without its gate](landing-the-law.md). On the scorecard's seeds 1300 to 1311 it then had a geometric mean of 1.164, against release 0.5's 1.208, but failed 5 rows of 49.
The gate takes two minutes on ten cores, so there was no good reason to skip it. It also misses [what was worst](short-buffers.md), since no row has a buffer under 80 µs or wide rings at their true times.

| Row, on those seeds | The law | Release 0.5 | Cause |
| --- | --- | --- | --- |
| `vm-unlike-jobs` | 1.80, 99 late | 1.66, 28 | Flows measure unlike noise, and so pay unlike prices. |
| `overloaded` | 82 late | 20 | One case has 63 of them. Its bursts of 2 to 10 ms keep a queue that swings from 0 to 5 ms. |
| `tcp-gone` | 17 late | 4 | Not traced |
| `queues-long` | 1.384 | 1.337 | Eight proofs of a queue for each host take half of the run. |
| `long-trip` | 1.229 | 1.195 | In one case, four jobs took their own first overflow for TCP's. |

## `overloaded`, where nothing was kept

These are its three worst cases, which have 82 late bursts. `fair` has 19 there, and release 0.5's `fair` has 3, so the loop is at fault as much as the weights.

| Change | Late |
| --- | --- |
| A floor that keeps rising after three solo times, by their number or its square | About 66 and 83 |
| A short burst's weight of at most 10, in place of 40; half the lead's slope | No fewer |
| No reopening, less growth, a lower gain, a longer lag, no sprints, a tighter window | 58 to 105 |
| A level of 0.56 times today's | 38 |
| No shift | 33 |
| No shift behind over two to four levels, or a third of its reach behind over four to eight | 51, 52 |

The shift makes the queue swing once that is most of the round trip. No form of that reached release 0.5's count, and each moves the timing of every slow link.

## A queue for each host

| Change | `queues-long` | `queues-vm` | Three jobs in step | A lone ring of 50, whole run |
| --- | --- | --- | --- | --- |
| None | 1.384 | 1.309 | 1.057 | 1.073 |
| No test of the link | 1.384 | 1.389 | 1.488 | 1.018 |
| Four proofs in place of eight | 1.297 | 1.272 | 1.032 | 1.073 |
| All ranks test in the same burst, for 0.02 to 0.42 solo times | 1.384 | 1.308 | 1.015 | 1.018 |
| That, and a long burst counts as up to three proofs | 1.235 | 1.302 | | |
| **All test together for 0.1 to 0.3 as before, and only usual bursts count as long** | **1.306** | | 1.068 | **1.018** |

Counting any long burst made a job with checkpoints wait in a shared queue, where 1% of its bursts were then late.
The wider range of waits is better for jobs in step, but it failed `busy_pod` and `AJobThatChanges`. Both [have little margin](landing-the-law.md#tests-with-little-margin), so that is probably chance.

## Many cures in one run of the suite

Seventeen changes of the law were made side by side, and were tested together. Five tests of 2,396 failed. A build with a switch for each change found each cause in one run of that test.
Three were the waits above. One was a policer's limit that outlived a smaller MTU. The last was the cure for `long-trip`: it made a first burst beside TCP wait longer, so it now holds only from 1 ms of round trip on.
So incasts of 64 that begin together can still take each other for TCP, and lose a fifth of their packets.

The three special cases for incasts and the dither stay. The suite has no margin in which to replace them.

## The released law, on seeds that no tuning used

The gate on seeds 2000 to 2011 gives 1.160 against 1.209, and still fails two rows: `overloaded` with 25 late for none, and `vm-unlike-jobs` with 1.555 for 1.473, and 66 late for 7.
These figures are from just before two narrow fixes, for heavy loss beside TCP and for flows of a few packets. Cells give the whole-run slowdown, the loss and the late bursts.

| Case | The law | `fair` | Release 0.5 | Target |
| --- | --- | --- | --- | --- |
| Eight senders, three seeds | 1.01 to 1.04, 0.1%, 0 | | [1.45](uneven-clusters.md) | 1.01 |
| Four rings of 24 on one spine, at a tenth of the times | 1.06 to 1.16, 0.1%, 0 | | 1.21 | 1.03 |
| Eight rings of 12 on two spines, the same | 1.05 to 1.07, 0.02%, 0 | | 1.08 | 1.03 |
| A lone ring of 50 | 1.02 to 1.03 | | 1.02 | |
| `mission-wide-cut`, 3 s, three seeds | 1.018 to 1.029, 0.06%, 0 | 1.695, on one | 1.05 | 1.03 |
| `mission`, 2.7 s, one seed | 1.085, 0.19%, 0 | Not played | | |
| Its seventh and eighth iterations | 1.09 and 1.06 | | 1.10 from the twelfth | 1.03 |
| Clusters 1000 to 1013 | 1.147, 0.83%, 366 | 1.207, 1.05%, 195 | 1.171, 0.9%, 198 | 1.11, 0.2%, 0 |
| Clusters 2000 to 2013 | 1.142, 0.51%, 627 | 1.209, 0.54%, 241 | 1.154, 0.72%, 200 | |
| `mesh --scale 8`, with its dead switch and relaunch, one seed | 1.229, 1.6%, 36 | 1.273, 0.15%, 2 | | None late |
| `relaunch`, 30 jobs of 60, scaled and untuned, one seed | 1.014, 0%, 0 | 1.278, 0%, 0 | | None late |

Release 0.5's figures are from earlier runs, but for clusters 2000 to 2013. The mission's run took 9,600 core-seconds, so there was room for only one, and its last iteration gains from the jobs that had ended.

**The late bursts on uneven clusters are not cured.** The cure for short buffers took them from 181 to about 30 on the ten clusters on which it was tuned, but only from 394 to 366 on these.
Those ten were cut to a quarter and had no faults, and only four had tiny jobs. Cluster 2008 alone has 535 of the 627, and 533 of those are bursts of 300 to 430 KB, at 3.5 equal shares in the mean. Why was not traced, so begin there.
