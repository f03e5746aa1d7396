# Why the price law misses its targets

[The merged law](merged-price-law.md) takes turns badly on long bursts, in crowds and at 400 Gbit/s. Traces and ablations found most of the causes.
[A patch](alternatives/late-floor.patch) cures three cases, but **it is not merged, since it fails eight tests.** All figures are simulated.
They are from a build that set the patch's constants at run time. [Parts of it were merged later](one-price.md).

## Causes

Runs are chaotic, so a figure from one or two seeds can be off by 0.1 or more.

| Case | Cause | Change, and its gain by itself |
| --- | --- | --- |
| long-bursts | The floor begins after 0.12 solo times, so a follower soon bids as much as the leader. | A floor of 1.1 after 0.6 solo times gave 1.042 for 1.202, on seeds 1 to 8. In unlike, greedy and chain, 21 bursts were over the bound, and not 33. |
| crowd | The knee goes by each flow's learned buffer, which was from 8.5 to 10 ms within one job. | With the late floor and no guard, removing the knee gave 1.018 for 1.109, on seeds 1 to 8. The guard brought that back to 1.150. |
| overloaded | Flows claim against each other. Without the guard and the policer's limit, seed 1001 lost 0.3% and not 29%. | It lost nothing once a queue on the way back no longer sped a flow up, and slow flows opened gently. The floor changed in the same step, so this was not measured apart. |
| rings-400g | A weight of 1 asks for 5 µs of queue, while the allowed noise differs by 12 µs between flows. A flow of weight 0.2 sent faster than one of weight 2.3 on the other way. A lone job also fell short of the link's rate. | A wide level, as below, gave 1.021 for 1.255, on two seeds. |
| ranks-400g | Ranks that only send hear little of their job's progress. Weight grows with progress, so one that falls behind stays behind. One had sent 0.08 of its burst when another had sent 0.80. | None is a cure. |

## Results

The patch has the late floor, no knee on slow flows, both changes for overload, a `progress_start` of 0.14 and a `crowd_weight` of 5.
A cell gives the slowdown, the loss and the bursts over the bound, on seeds 1001 to 1008. Those of overloaded had been used for tracing.

| Row | Release 0.3 | Merged | Patch |
| --- | --- | --- | --- |
| long-bursts | 1.203, 0%, 0 | 1.177, 0%, 0 | 1.031, 0%, 0 |
| crowd | 1.194, 0.33%, 0 | 1.205, 0.65%, 0 | 1.094, 0.57%, 0 |
| overloaded | 1.380, 0.10%, 0 | 1.385, 3.69%, 5 | 1.381, 0.04%, 1 |
| unlike | 1.233, 0%, 0 | 1.237, 0%, 0 | 1.235, 0%, 0 |
| greedy | 1.453, 0%, 0 | 1.461, 0%, 0 | 1.463, 0%, **1** |

The wide level is not in the patch. Every fast flow takes its jitter for 5 µs, up to 0.045 of its buffer, with a `level_in_jitters` of 52 and no knee.
It trades short buffers for these two files, which were cut to 1.5 s and played on seeds 1001 to 1003.

| Case | Merged | Patch | With the wide level |
| --- | --- | --- | --- |
| ranks-400g | 1.554, 3.93%, 0 | 1.297, 0.03%, 0 | 1.102, 0.01%, 0 |
| rings-400g | 1.253, 0.01%, 0 | 1.290, 0.01%, 0 | 1.061, 0.04%, 0 |
| Clusters 2, 5 and 10, cut to 40% and without their failures | 1.116, 0.57%, 12 | 1.090, 0.57%, 7 | **1.120, 1.37%, 30** |

## The tests that it fails

Only the 282 tests of the control, promises and training folders were run.

| Test | Result | Limit |
| --- | --- | --- |
| `Neighbour.AnOverloadOf*` | 10 of 30 runs flood | 1 |
| `Bound.*/UntunedInOverload` | The bound breaks. | |
| `EcmpMesh.*` | 35 late bursts | 24 |
| `EcmpScenario.*/rack_ecmp` | 1.062 | 1.06 |
| `EcmpScenario.*/crowded_pod` | 1.301 | 1.30 |
| `Sampled.*/faster_nic_takes_a_neighbours_share` | 1 of 880 over the bound | 0 |
| `Sampled.*/tcp_on_two_trunks` | 4.5% over the bound | 4% |
| `*/FsdpOnAnOverloadedLink` | 1.03 | 1.01 |

Six of these were run again with a `crowd_weight` of 8, leaving out the mesh and crowded_pod. With the old floor only FSDP failed, and with the old knee four did. So most come from the floor.

## What failed

| Idea | Result |
| --- | --- |
| Moving weight from a burst's progress to its age, which all ranks share | I expected it to hold ranks together. In a fluid model with errors of 15%, wide jobs went from 1.12 to between 1.14 and 1.25. In packets it gained on some rows and lost on others. |
| Lifting a straggler to the progress that its age implies | In that model, they went from 1.12 to between 1.18 and 1.29. |
| A logarithmic term in the price, in place of the allowed noise and the knee | The two files went from 1.41 and 1.34 to 1.19 and 1.21, but four clusters lost 1.3% and not 0.5%, with 39 bursts over the bound and not 9. |
| Fewer, shallower or shorter drains | The crowd went from 1.15 to between 1.16 and 1.19. |

## Next steps

1. Trace the floods in `Neighbour.AnOverloadOf*`, and then merge the late floor by itself.
2. Use the wide level only where the buffer holds it. The switch must fall alike for all the flows on a link.
3. Find why drains spread the ranks of a crowd.
4. Play the patch on real sockets.
