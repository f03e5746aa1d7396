# The price law at true rates

[price-law.patch](alternatives/price-law.patch) is the prototype of [the baseline](true-rate-baseline.md), with further changes for short buffers. It is not merged,
since it fails more than 20 tests. These figures are simulated, on the generated clusters 1000 to 1013, which were not used in tuning.

| Law | Whole-run slowdown | Loss | Bursts over the bound |
| --- | --- | --- | --- |
| Release 0.3 | 1.362 | 7.54% | 1,021 |
| The prototype | 1.189 | 1.89% | 641 |
| The prototype, opening at half of the last burst's mean rate | 1.195 | 1.64% | 573 |
| The prototype, allowing 12 µs for noise and not 35, with half the level | 1.165 | 0.59% | 132 |
| The patch, which has both and five smaller changes | 1.152 | 0.61% | 156 |
| The central order | 1.079 | | |

The shorter queue gives nearly all of the gain. But on the scorecard's noisy hosts at true rates the patch runs at 1.10 to 1.17, where the prototype ran at 1.01 to 1.06.
That must be cured first, then the failing tests, and then the loss on buffers of under 40 µs.
