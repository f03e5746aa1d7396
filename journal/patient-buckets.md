# Buckets that can wait, and real jobs on the new law

**The problem.** On the new law, [with hints](hints.md), four real DDP jobs still lost 5% of a step, and jobs with a bucket for each layer 8% to 12%. The best order loses 0.4%.

Real runs are of `bench/training/real_jobs.py`. Tuning runs lasted 7 to 16 s, on three to six cores, so compare only within a table. Fewer cores make every figure worse.

## A weight of a two-hundredth kept a quarter of the link

A trace of every timing showed clean turns, and the right weights. But the early bucket of a job that still computed, with a weight of 0.01 against 2, kept 0.2 to 0.3 of the link until it was done.
That bucket is an eighth of the bytes, so the job whose turn it was lost 10 ms of its 400.

Acks wait in the queue of the other way, so a round trip takes 1 to 2 ms, beside a level of 0.19 ms. Two flows' aims differ by about a level, and so shares shift by a tenth in a round trip.
The bucket opened at half of its usual rate, and the queue swung between none and 1 ms. It took back at each dip what it had yielded.

Long paths already scale the shift by their round trip. A flow whose job computes now does so on short ones too. It also opens at a fifth, and grows more slowly while the queue is empty.

| Mean of two runs on three cores | `ddp` | `buckets` |
| --- | --- | --- |
| Before | 1.063 | 1.119 |
| The shift alone | 1.056 | 1.062 |
| A low opening, and no reopening for four round trips (with the true rate, as below) | 1.031 | 1.113 |
| An aim two levels lower | 1.037 | 1.085 |
| That, with the slower growth | 1.032 | 1.041 |
| Five levels lower | 1.043 | 1.100 |
| The shift, the low opening, the slower growth and the later reopening | 1.016 | 1.046 |

On six cores, any one of the last three with the shift gave `buckets` 1.034 to 1.038, and all three without it 1.054. The later reopening was left out: with only the shift, two of three runs of `ddp` found their turns late.
A lower aim was as good as the shift, but it is a new term, and its size mattered.

The simulator agrees. These are milliseconds lost in a step of `training_bench`, from the tenth on, over four seeds.

| | `ddp` | `buckets` | `five-buckets` | `long-bursts` | `two-jobs` | `unlike` |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 9.8 | 17.7 | 10.7 | 24.8 | 14.5 | 30.5 |
| **Patient** | 2.2 | 9.8 | 4.9 | 6.4 | 4.9 | 29.8 |

A lone job waits up to 0.5 ms longer. Paths of over 1 ms are left as they were, since a slow opening would cost a lone job several of their round trips. That was reasoned, and not measured.

**The same shift for every flow** was as good for `ddp` and `buckets`, and better for `ddp-4ranks`: 1.03 to 1.06, for 1.10 to 1.15. It did nothing clear for `zero1`, `hsdp`, `unlike-ddp` or blocking FSDP.
It moves every simulation, and was not judged there. It is the next thing to try.

## The floor draws late long bursts together

`ddp-long` has bursts of 0.24 s. Its runs lie anywhere from 1.02 to 1.32, by how soon jobs that start together part. In a collision each burst soon has its whole floor, which falls from 7.4 to 2.7 along the burst.
A long burst's turn rises only from 0.02 to 1.7. So the sum falls, the burst that is behind gains, and the jobs stay together. A burst of 80 ms has a turn that rises by more than its floor falls.

| Three runs on three cores | `ddp-long` |
| --- | --- |
| No doubt of the best rate after a late burst | 1.21, 1.22, 1.33 |
| That, and the true rate | 1.20, 1.21, 1.25 |
| No doubt, and a floor a third as high | 1.14, 1.21, 1.22 |
| No doubt, and a floor that waits twice as long | 1.06, 1.19, 1.28 |
| No doubt, and four times the turn | 1.04, 1.08, 1.14 |
| A floor that rises by as much as it now falls | 1.03, 1.08, 1.10 |
| No doubt, and a floor that rises from 0.9 to 6.8 | 1.03, 1.06, 1.07 |

A rising floor for all bursts was as good or better in most of 13 rows of the scorecard (`mice` 1.11 for 1.13, `long-bursts` 1.024 for 1.036). But `unlike` had 0.3% to 0.6% of its bursts late, for 0.1%, since long bursts then end by starving short ones.
A limit on the floor, which rises from 1.05 and holds from 0.1 s on, never bids more than today, and left that row at 0.06%.

| Ten runs on four cores, by turns | Median | Range |
| --- | --- | --- |
| Today's floor | 1.19 | 1.02 to 1.32 |
| [The rising limit](alternatives/rising-floor.patch) | 1.09 | 1.03 to 1.17 |

**It is not in the law, because it costs the bound.** A test that was written for it puts a burst of 0.2 s beside one job that never pauses. These are the runs of 50, with ten bursts each, that had a late one.

| The neighbour's bursts | 0.2 s | 0.6 s | Real `ddp-long` |
| --- | --- | --- | --- |
| Today's floor | 0 | 8 | |
| The rising limit | 2 | 18 | |
| The same, lifted from 1.3 lost solo times on | 0 | 15 | 1.09 to 1.28 |
| Lifted from one on | 4 | 14 | 1.16 to 1.27 |

A burst that has lost one solo time is near its bound beside one job, and far from it among four. It does not know which it is in. The scorecard has no row that showed this cost.

## Wrong guesses

- **That the best rate was the cause.** It reads 1.4 to 1.6 times the link's rate, since a span of 256 KB can hold a shaper's bucket of 128 KB and bunched acks. A lone burst thus seems to lose half a solo time, and sprints.
  Yet the true rate gave no clear gain in any of eight cases, and made `ddp` and `diloco` worse: a shorter solo time also raises the turn against the floor. The two must be mended together.
- **That the level was too low.** Three times the level gave `buckets` 1.04, but left `ddp` at 1.02 to 1.10, with up to 1,100 drops. Twice the level, and a ceiling of 1.25 times the link, gained little or nothing.
- **That the doubt kept long bursts together.** Without it, simulated `long-bursts` loses 79 ms for 113 in its first steps. Real jobs gained nothing.

Giving way for 0.6 solo times after the last hand-over, for 0.25, took `buckets` from 1.039 to 1.023. It spends the same margin of the bound, and was left out.

## Where it stands

`real_jobs.py --cores 6 --seed 3001` played five cases at a time on an otherwise idle machine of 32 cores. Every run ended with the exact weights. Slowdowns are over Taketurns alone.

| Case | Taketurns | `fair` | Gloo with CUBIC | Best order | Target |
| --- | --- | --- | --- | --- | --- |
| `ddp` | 1.018, 1.038, 1.022 | 1.212, 1.251, 1.224 | 1.185, 1.028, 1.112 | 1.004 | 1.03, met |
| `ddp-long` | 1.220, 1.179, 1.034 | 1.190, 1.365, 1.310 | 1.093, 1.189, 1.072 | 1.002 | 1.03 |
| `ddp-4ranks` | 1.047, 1.033, 1.052 | 1.275, 1.134, 1.250 | 1.265, 1.261, 1.194 | 1.002 | 1.03 |
| `ddp-5g` | 1.032, 1.026, 1.063 | 1.117, 1.077, 1.128 | 1.099, 1.182, 1.137 | 1.004 | 1.03 |
| `diloco` | 1.058, 1.082, 1.055 | 1.319, 1.180, 1.356 | 1.025, 1.199, 1.196 | 1.005 | 1.03 |
| `buckets` | 1.053, 1.040, 1.044 | 1.162, 1.140, 1.147 | 1.124, 1.102, 1.121 | 1.003 | 1.04 |
| `hook` | 1.047, 1.044, 1.049 | 1.145, 1.142, 1.129 | 1.108, 1.094, 1.119 | 1.003 | 1.04 |
| `fsdp` | 1.019, 1.017, 1.016 | 1.032, 1.021, 1.019 | 1.192, 1.183, 1.153 | 1.003 | 1.04, met |
| `fsdp-blocking` | 1.138, 1.158, 1.107 | 1.184, 1.190, 1.151 | 1.324, 1.350, 1.305 | 1.040 | |
| `zero1` | 1.072, 1.095, 1.079 | 1.151, 1.149, 1.153 | 1.503, 1.490, 1.496 | 1.005 | 1.06 |
| `hsdp` | 1.152, 1.088, 1.132 | 1.144, 1.140, 1.103 | 1.136, 1.114, 1.107 | 1.011 | 1.08 |
| `unlike-ddp` | 1.127, 1.133, 1.125 | 1.168, 1.171, 1.167 | 1.173, 1.168, 1.179 | 1.052 | 1.09 |
| `unlike` | 1.141, 1.122, 1.138 | 1.149, 1.136, 1.140 | 1.227, 1.226, 1.226 | 1.064 | 1.10 |
| `ddp-10g` | 1.020, 1.011, 0.974 | 1.046, 1.055, 0.956 | 0.974, 0.930, 0.879 | 1.003 | 1.04, met |
| Core seconds for each GB in `ddp` | 6.5 | 9.0 | 2.4 | | Twice Gloo's |

Other work does not undo the gain. With the other 26 cores overloaded, `ddp` ran at 1.025, 1.019 and 1.014, and Gloo at 1.169, 1.126 and 1.126. [The picture](../docs/real-turns.svg) is of those runs.

The earlier benchmark's `like`, whose bursts are those of `ddp-long`, took 47.0, 47.4 and 45.3 s on that busy machine. That is 2% to 7% over its central order's 44.3, for a target of 2%. Gloo took 55.4, 49.1 and 48.6.

| Miss | Cause |
| --- | --- |
| `ddp-long`, `like` | The floor, as above. In `ddp-long` Gloo is faster. |
| `buckets`, `hook` | A bucket ceases to give way soon after the last hand-over. A longer limit met the target, as above. |
| `hsdp` | It blocks on each layer's sum, so it gives no hint, and the learner takes a whole step for one burst. For 65% to 80% of its sending time that burst is on its floor, so the jobs share equally. The best order goes by calls. |
| `fsdp-blocking` | A burst of 6 ms meets round trips of 1.8 ms, and shares shift by a tenth in each. It is on its floor for half of its time. |
| `unlike-ddp` | Three of the four jobs are on their floors for a third to a half of their sending time. |
| `zero1` | Floors and contests are rare. Two thirds of its sending time is of buckets that can wait. What its broadcasts lose was not measured apart. |
| `ddp-10g` | Sharing costs nothing, but Gloo's shared step is shorter than ours alone. We take 2.9 core seconds for each GB against 1.6, and the link dropped 18 times as many packets. |
| `ddp-4ranks`, `ddp-5g`, `diloco`, `unlike` | They were not traced. `diloco` gives no hints, and a true rate made it worse, so the floor is the likely cause. |
| CPU time | Batches are about 18 KB, each with its wake-up. Larger ones were not tried again. |

The learner stays as it is. DiLoCo, FSDP, HSDP and every job under the NCCL plugin that gives no hint depend on it.
