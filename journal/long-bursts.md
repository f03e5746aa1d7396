# Why four real DDP jobs took long to separate

`bench/training/real_jobs.py like` trains four equal DDP jobs across 1 Gbit/s, of which they ask for 93%. Alone they take 42.9 s. Together they took 48.1 s under
the law of 0.3, 47.4 and 48.9 under a draft of the price law, and 54.7 on Gloo with CUBIC. These are single runs on a busy machine.

## The cause

The first guess was that turns were blunt. But once settled, a step took 1.10 s against 1.07 alone. Three quarters of the loss came in the first eleven steps.

A burst's weight falls with its length. At 240 ms it was 0.2 halfway through, and at 800 ms 0.02. The floor that keeps the bound is 0.65 or more, and does not grow with
progress. So long bursts that met all sat at their floors, and shared equally. The law of 0.3 was as slow. No row of the scorecard had shown it, since few of its
bursts last over 200 ms, although those of large models do. The row `long-bursts` now does.

## Options

Each was applied alone to the draft, and played on the scorecard's seeds 1 to 12. Percentages are bursts over the bound.

| Option | `long-bursts` | `unlike` | `greedy` | `chain` | `overloaded` |
| --- | --- | --- | --- | --- | --- |
| The law of 0.3 | 1.186 | 0.05% | 0.12% | | |
| The draft | 1.198 | 0.55% | 0.39% | 0.04% | none |
| A floor that grows with the square of the progress | 1.020 | 1.78% | 0.89% | none | 0.01% |
| The same, with no growth by age | 1.018 | 1.29% | 1.22% | 2.10% | 0.01% |
| **The term for size is at least 1** | 1.033 | 0.55% | 0.39% | 0.11% | 0.03% |
| It is at least 0.6 | 1.074 | 0.55% | 0.39% | 0.07% | none |
| It is at least 1, and weight grows with the cube of the progress | 1.027 | 0.78% | 0.38% | 0.22% | 0.03% |

The growing floor was scaled to lose the same time beside a neighbour of constant weight, so it was expected to keep the bound. It did not.
The law therefore limits the length that counts, which `kLongest` in `burst_weight.cpp` sets.

**The fault is still open.** The limit is 160 ms, where the row stays at 1.193 on seeds 1 to 10 under the merged law. At 100 ms it is 1.050, and `equal`, `unlike`, `greedy` and `overloaded` move by at most 0.002.
But `Bound.HoldsForEveryBurst/LongBurstsBesideARestlessSmallJob` then fails, mice-and-elephants takes 1.122 against a limit of 1.11, and two jobs on a long round trip take 1.20 against 1.13.
The last two fail at 120 ms as well. The next thing to try is a weight that climbs back to 1 only for bursts of several hundred milliseconds.

## What is left

- **Four unlike jobs** took 51.1 s under 0.3 and 51.7 under the draft, against 41.8 alone, 53.6 on Gloo and 46.1 to 46.8 under a modelled central order. Played in the simulator,
  their traced traffic gives 1.20 against that order's 1.12, so the gap is the law's and not the hosts'. Even with no floor at all, a model of them lost only 8% less.
- **A DDP rank uses about twice Gloo's CPU time on a link of its own, and nearly three times on a shared one.** The serving thread wakes about 3,000 times in each second of sending.
  It spends 57% of its time in the kernel, 20% in the library and 19% in the cipher, so fewer wake-ups are the first thing to try.
