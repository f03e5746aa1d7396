# Turns for ranks that send side by side

Figures are simulated unless they say otherwise. Runs are chaotic, and few seeds were played.

## Queues in both directions

In `ranks-behind-one-nic-miss-the-bound`, up to 20 of the smallest worker's 20 bursts were late. A trace showed both buffers full, and the flow claiming against what it took for TCP.
All flows had opened at their peak rates. Each direction's queue then enlarged the other direction's windows, by the flows' target rates and not by their shares.

| Change | Late bursts in a run of 15 iterations, over 8 or 10 seeds |
| --- | --- |
| None | 9 |
| A growing reverse queue leaves the flow's share as it was | 3.4 |
| The same for a falling one too | 7 |
| The first window grows with that queue only at the share | 11 |
| Open at the last burst's mean rate, if it met a queue | 3 |
| Open lower still, the further that mean was below the peak | 1.7 |
| **That opening, with the second row** | 0.2 |

On real sockets, six rounds then had 0 to 2 of 20 bursts late, by up to 3.9 times the equal-share time.

**[The patch](alternatives/two-way-queues.patch) is not applied, so the fault is open.** With it, `guard_takes_a_crowd_on_fast_nics_for_tcp` had 3.7% of its bursts late against a limit of 2%,
`tcp_on_two_trunks` had 4.05% against 4%, and `overload` had 12 late by the replay. Find out first which of its three changes does that.
The patch also spares long paths and split flows the second row, which was added after these figures were taken.

## The all-to-all

Under a budget, each chunk starts its flow anew, so the weights decide nothing. Without one, 16 flows each opened at the NIC's rate, and took 0.93 of an uplink beside a ring.
Once they opened at their parts, a trace showed flows of weight 1 sending twice as fast as flows of weight 5 in the same job. An error of 2 in a rate is corrected by only 5% in a
round trip, and a change of weight was dropped whenever its sample happened to meet no queue. These are slowdowns of two equal jobs in `mixed_plans`, each row on top of the last.

| Change | `deep-all-to-all` | `wide-all-to-all` |
| --- | --- | --- |
| None | 1.32 | 1.40 |
| No budget, and each flow opens at its part of the NIC | 1.37 | 1.41 |
| Its solo time goes by that part | 1.14 to 1.37 | 1.16 to 1.29 |
| Its rate follows its weight in full | 1.02 to 1.24 | 1.02 to 1.20 |
| It opens at 0.7 of its part, and a rack's hosts divide one bid | 1.05 to 1.20 | 1.10 to 1.28 |
| **A rank's flows that meet a queue are pulled toward their mean** | 1.01 to 1.03 | 1.01 to 1.09 |

Those rows include the patch above. Split flows then took too small a share, since they met each other in their NIC and took that for a queue. They now allow for it.
Without the patch, on two new seeds, equal jobs run at 1.01 and at most 1.08. The wide one still takes 0.72 to 0.74 of an uplink beside a ring, against 0.77 before.

| Also tried | Result |
| --- | --- |
| Pulling all flows toward the mean | The flow within the rack sped the others up, and `all-to-all` went from 1.02 to 1.35. |
| Capping a flow that leads its job | It helped by itself, and added nothing to the pull. |
| Under a budget, opening at the rate of the rank's other flows | 1.2 to 1.36, and two variants stalled. |
| A solo time by the best burst so far | No better. |
| Parts of the NIC for the flows of a grid | Its levels send one after another, so alone it took 54 ms in place of 49. |

**Still open:** calls that keep the budget, which are those with over 64 flows on a NIC, or over 8 and no stated rate. With no stated rate, each flow also learns the whole link's rate:
three flows lose 20% of their packets at 10 ms and 43% at 50 ms in a 25 MB all-to-all. Halving the opening after a flood halved the first figure, and gained no time.
One controller for all of a rank's flows, or a gateway, is the next thing to try.

## Styles of training

That patch's lower opening also speeds up short collectives, under both policies. These are milliseconds lost in an iteration of `training_bench`, over 3 seeds before and 12 after.

| Style | Before | `fair` before | After | `fair` after |
| --- | --- | --- | --- | --- |
| fsdp-prefetch | 64 | 55 | 51 | 53 |
| fsdp-nccl | 62 | 62 | 55 | 55 |
| pipeline | 87 | 94 | 84 | **61** |
| short-pipeline | 30 | 21 | 28 | **21** |

With it, both pipelines lose more than under `fair`. Ignoring the neighbour's progress during a declared send made them worse, at 93 and 31.
