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

The law now has the second row. That opening for every flow broke three tests of the bound, and slowed FSDP on a lightly used link. These are narrower forms of it:

| The lower opening applies | Result |
| --- | --- |
| After acks have waited in a long queue, and a burst got under 0.35 of the peak | It passes in the simulator. On real sockets, two rounds had 4 and 13 of 20 bursts late. |
| After both buffers were nearly full at once | A third of the simulated bursts are late. |
| **After acks have waited in a long queue** | Twelve real rounds had 0 to 4 of 20 late, by up to 3.8 times the equal-share time. The script passes. |

[The law took the last form later](bugs/two-way-traffic-floods-and-swings.md). Four real DDP jobs took 53.8 and 56.3 s with it, against 47.9 to 56.4 without.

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

Those rows include the lower opening for every flow. Split flows then took too small a share, since they met each other in their NIC and took that for a queue. They now allow for it.
Without that opening, on two new seeds, equal jobs run at 1.01 and at most 1.08. The wide one still takes 0.72 to 0.74 of an uplink beside a ring, against 0.77 before.

| Also tried | Result |
| --- | --- |
| Pulling all flows toward the mean | The flow within the rack sped the others up, and `all-to-all` went from 1.02 to 1.35. |
| Capping a flow that leads its job | It helped by itself, and added nothing to the pull. |
| Under a budget, opening at the rate of the rank's other flows | 1.2 to 1.36, and two variants stalled. |
| A solo time by the best burst so far | No better. |
| Parts of the NIC for the flows of a grid | Its levels send one after another, so alone it took 54 ms in place of 49. |

## The share of one

These are shares of an uplink beside a ring under `fair`, where a second ring gets 0.47. Each row is on top of the last, with one or two seeds. A shape is hosts in a rack by ranks on a host, at 2.5 Gbit/s unless it says otherwise.

| Change | 1 by 4 | 2 by 1 | 4 by 2 | 1 by 8, 10 Gbit/s | 2 by 2, 0.3 Gbit/s |
| --- | --- | --- | --- | --- | --- |
| None | 0.52 | 0.66 | 0.82 | 0.57 | 0.76 |
| The allowance for noise goes by the transfer's rate, and not the flow's | 0.26 | 0.58 | 0.45 | 0.23 | 0.62 |
| Probes are corrected, and a flow opens near its last rate | 0.47 | 0.58 | 0.64 | 0.24 | 0.63 |
| The flows behind the longest queues set the mean, and a fast NIC's flows count as fast | 0.40 | 0.47 | 0.54 | 0.42 | 0.50 |
| **The allowance grows with the NIC's part of the bid, and the guard's level goes by the NIC** | 0.50 | 0.53 | 0.55 | 0.45 | 0.51 |

Two errors had cancelled. A split flow allowed for ten times a ring's noise. But it times mostly probes, which read 250 us where packets read 145: a probe follows a full packet through the later hops,
and the packets' floor is too high until one has met an empty path. The constants of the last row were fitted on these shapes.
In the two tests of the share, the ratio of the times was 0.94 to 1.08 and 0.87 to 1.06 over eight seeds, and 0.87 to 1.19 and 0.93 to 1.02 over twenty new ones under the law of abaa855d.
The 4 by 2 with small blocks still takes 0.6, and two of them run at 1.01 to 1.25.
Without the lower opening, that is 0.64 and 1.00 to 1.18.

**Still open:** calls that keep the budget take up to 0.8 and no turns. One run of `two_jobs.py --call all_to_all` on real sockets, with no stated rate, gave 1.28 against 1.30 under `fair`.

## Long paths

A lone job's first call, whose weight is flat, was faster than its later ones. A rank that led its job lost weight, and on a long path at once lost as much rate. The next rank then led.
Separately, each flow of a direct exchange learned the whole NIC's rate, or believed an overstated one. These are times over the limit, with the packets lost, for four hosts at 2 Gbit/s, no stated rate and 25 MB.

| Change | All-reduce, 2 ms | All-reduce, 10 ms | All-to-all, 10 ms | All-to-all, 50 ms |
| --- | --- | --- | --- | --- |
| None | 1.33 | 1.69 | 1.55 | 2.75, 36% |
| `JointRate` | 1.37 | 1.65 | 1.54 | 1.95, 14% |
| **That, and the rate does not follow a falling weight at once** | 1.13 | 1.17 | 1.35 | 1.91, 21% |

The second change also took the scorecard's `long-trip` row from 1.178 to 1.149. On real sockets, in three alternating runs of a draft on a busy machine, a 12 MB all-to-all at 1 Gbit/s and 50 ms went from 262-268 ms to 183-204.
The all-reduce at 10 ms did not clearly gain: 217-229 ms before, and 200-240 after.
With 16 hosts that state 20 times their rate, losses fell from 23% and 34% to under 1%, but times only from 1.9 and 1.6 to 1.7 and 1.4.

| Also tried | Result |
| --- | --- |
| `JointRate` where the stated rate is right | An all-reduce went from 1.04 to 1.57, so it is off there. |
| No fast growth beyond the best rate, once a queue was met | The ring went from 1.13 to 1.05, but a 4 MB all-to-all from 1.73 to 1.96. |
| Opening at the best rate, and not at the ceiling | No gain, and 250 KB calls were a tenth slower. |
| A grid's direct row as split flows | No gain, and 250 KB calls at 10 ms were a fifth slower. |
| Up to 64 flows without a budget on a round trip of 2 ms | 1.13 in place of 1.59, but with 0.5 ms of jitter the first call took 12 times its limit. So the budget stays from 1 ms on. |

## Styles of training

The lower opening for every flow also speeds up short collectives, under both policies. These are milliseconds lost in an iteration of `training_bench`, over 3 seeds before and 12 after.

| Style | Before | `fair` before | After | `fair` after |
| --- | --- | --- | --- | --- |
| fsdp-prefetch | 64 | 55 | 51 | 53 |
| fsdp-nccl | 62 | 62 | 55 | 55 |
| pipeline | 87 | 94 | 84 | **61** |
| short-pipeline | 30 | 21 | 28 | **21** |

With it, both pipelines lose more than under `fair`. Ignoring the neighbour's progress during a declared send made them worse, at 93 and 31.

Under the law of abaa855d, over three seeds, the four styles lose 68, 78, 88 and 29 ms, against 57, 63, 88 and 25 under `fair`. Just before that law, over four seeds, both kinds of FSDP lost 63.

## Real jobs on a busy machine

Under that law, `real_jobs.py like` took 47.9, 49.4, 52.0 and 56.4 s, against 50.8 and 50.9 on Gloo and 42.3 alone. The jobs had four cores of their own, but the machine's other cores were overloaded.
Gloo's time did not vary, so the spread is ours, and its cause was not traced. The earlier law took 53.3 and 56.9. `unlike` took 54.3 and 55.7, against Gloo's 56.3.
