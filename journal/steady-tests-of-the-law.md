# Tests of the law that passed by their seeds

**The problem.** [Nine tests](landing-the-law.md#tests-with-little-margin) passed on their own seeds, and failed on up to half of the others. Any change of timing could flip them.

Each was played on fresh sets of seeds, with `TAKETURNS_FIRST_SEED`. If its mean is well within the limit, it now has enough seeds to show that. If it is not, the promise is broken, and the test is an expected failure with a ceiling.

| Test | On fresh seeds | Now |
| --- | --- | --- |
| `Styles.*/Fsdp` | 0.92 and 0.94 of `fair`'s loss, on 150 and 100 seeds, for a limit of 0.95. Ten seeds vary by 0.025. | 300 seeds |
| `OverlappingStyles.*/Pipeline` | 1.17 on 230, for 1.5. Ten seeds vary by 0.33. | 150 seeds |
| `EveryShape.*` | At most 1.14 in 80 runs, for 1.25 | The mean of five |
| `Hints.JobsWithABucket*` | 0.39 to 0.46 in eight sets, for 0.7 | Unchanged |
| `Sampled.*/cluster_on_a_shallow_chain` | 0.06% to 0.26% late in eight sets, for 1% | Unchanged |
| `BusyHost.ShortBursts*` | 4 seeds of 600 have a late burst, at up to 1.63 shares. | Expected failure, at most 0.2% of the bursts of 100 seeds |
| `Sampled.*/long_bursts_beside_a_ring` | 3 of 190 have one. | Expected failure, at most 0.15% of 20 seeds' |
| `EcmpScenario.*/busy_pod` | Most have one to three that are late by the replay. | Expected failure, with limits on the sums of six seeds |
| `EcmpScenario.*/crowded_pod` | Half have one or two over the bound, and the slowdown is 1.28 to 1.31, for 1.30. | The same, and the mean slowdown |
| `Turns.AJobThatChanges*` | While the job is smaller it loses 7.7 ms, and 15 under `fair`, for a limit of half. `fair`'s figure varies from 10 to 17 over 30 seeds. | 90 seeds. That check is an expected failure, and the job's own loss has a ceiling of 8.8 ms. |

The old checks of `BusyHost`, the long bursts and the pods stay too, on their old seeds, since they still pass. They can flip with any change of timing.
**The old `Turns.AJobThatChanges*` fails since [the cures for stale state](wearing-off.md).** On its 30 seeds the job lost 7.2 ms against 15.9 under `fair` before them, and 7.9 against 10.0 after.
That is chance, and no cost of the cures. On three fresh sets of 90 seeds, the job lost 7.1, 7.4 and 7.7 ms before them, and 7.6, 7.3 and 7.5 after.
That is 0.53, 0.47 and 0.48 of `fair`'s loss before, and 0.55, 0.46 and 0.48 after, so both laws miss the limit on the same set.

`crowded_pod` was not among the nine. Other tests may be as chancy, since only these were played on fresh seeds.

**No change of the law gave FSDP more margin.** On the same 100 seeds it has 0.942. Other openings, no early shift, another budget, a later floor, a gentler lead and later drains all gave 0.92 to 0.95.
Opening faster only after bursts of up to four round trips, in place of eight, seemed best at 0.923. On 150 other seeds it gave 0.919, and the law as it is 0.921.
