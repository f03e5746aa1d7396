# Is `fair` fair?

Between real machines, the first paced law took turns as well under `fair` as with its weights. Promise 4 is judged against `fair`, so that had to be explained.

Equal shares keep an offset between two bursts. So two warmed-up jobs were made to overlap once, 0.3 solo times apart. Cells give the mean offset at their ends, over 12 to 20 simulated seeds.

| | Quiet | 100 Gbit/s | Usual noise | Worst noise | 20 ms |
| --- | --- | --- | --- | --- | --- |
| With weights | 0.73 | 0.80 | 0.72 | 0.89 | 0.78 |
| `fair`, at first | 0.30 | 0.40 | 0.73 to 0.81 | 0.70 to 0.79 | 0.65 to 0.69 |
| with a newcomer that holds its rate for 2.5 round trips | 0.27 | 0.21 | 0.55 | 0.47 | 0.72 |
| with one fixed noise for all flows | | | 0.75 | 0.80 | 0.61 |
| with half the steepness | 0.30 | 0.34 | 0.85 | 0.77 | 0.73 |
| with twice the shift | 0.30 | 0.32 | 1.06 | 0.89 | 0.71 |
| without the shift | | | 0.48 | 0.57 | 0.41 |
| **without the shift, and opening at its last rate** | 0.33 | 0.32 | 0.30 | 0.49 | 0.31 |
| CUBIC | 0.26 | -0.14 | 0.44 | 0.60 | 0.29 |

So it was not fair on noisy and long paths. The first guess was that a fast flow measures more noise, and it was wrong. The shift, which is there to make weights act quickly, integrates
a price that a newcomer takes from its first sample, in the midst of the collision. And a burst opens at half its last rate. Both exist to take turns, so `fair` now has neither.

**It still drifts into turns on noisy paths.** Its shares are equal on average, but one overlap leaves anything from -0.3 to 0.7, and jobs that have parted by chance stay apart.
Adding a constant to each flow's growth, as TCP does, held them together only at 2 to 8% of loss. That would hobble the baseline, and was not kept.

| Slowdown, six tuning seeds | Weights | `fair` | `fair` before | Exactly equal shares | CUBIC |
| --- | --- | --- | --- | --- | --- |
| `vm-usual` | 1.028 | 1.035 | 1.062 | 1.352 | 1.311 |
| `vm-stolen` | 1.085 | 1.130 | 1.096 | 1.287 | 1.332 |
| `vm-caps` | 1.028 | 1.023 | 1.022 | 1.260 | 1.380 |
| `far-20ms` | 1.023 | 1.045 | 1.030 | 1.253 | 1.211 |
| `far-80ms` | 1.030 | 1.053 | 1.033 | 1.208 | 1.433 |
| `long-bursts` | 1.012 | 1.223 | 1.248 | 1.348 | 1.257 |
| `true-1ms` | 1.005 | 1.143 | 1.112 | 1.273 | 1.138 |

"`fair` before" is the whole law with equal weights, so the weights by themselves gain 0.11 to 0.24 on quiet paths, and at most 0.03 on noisy and long ones. There the gain over TCP comes
from the loop. A comparison on such a path must give TCP and `taketurns central --equal-shares` beside `fair`.
