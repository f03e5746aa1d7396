# A job says when it computes

Four equal DDP jobs lost 9% to 19% of a step to sharing under release 0.5, where a central order loses 0.4%. Traces showed that the learner misread DDP: the pause after the
small first bucket is longer than the forward pass, and contention moves both. Buckets that were sent during the backward pass also bid as if their job stood still.
The backend knows both facts, so it now states them. [Overlapped buckets](overlapped-buckets.md) had turned that down, as "only for PyTorch, and wrong for a hook that blocks".

The hints came with [the new law](landing-the-law.md). Under release 0.5's law they did not pass their own tests, as the last section says.

All real runs here are of [the benchmark](../docs/lab/scorecard.md#real-pytorch-jobs), on six cores of a virtual machine whose other 26 cores were busy with simulations. The law changed under these
trials, so only figures within one table compare. Tuning runs lasted 8 to 10 s, in which the first steps weigh more than in the usual 12 s.

## The design

| Question | Choice | Why |
| --- | --- | --- |
| What is said | One flag, `set_computing` | A size need not be known, and the same call fits a GPU's stream. |
| Where a burst begins | At the first true after a false, if the data that the job waited for has arrived | Otherwise a job could cut its burst into short, urgent ones without ever waiting. |
| Its size | What followed the longest match among the last 32 sizes | It learns any cycle of models. Without a match it is the lesser of the last two, since too large a guess makes a burst late. |
| Its age | Time that was lost before the last true is forgiven, and none after it | The bound then runs from the last hand-over. Queued bytes cannot stand for a hand-over, since a starved ring goes on queueing its steps. |
| The time limit | 0.25 solo times if all is handed over, and up to 2.75 if next to nothing is | A limit in seconds fits no range of bursts, and one that is learned grows for a hook that waits on a lock. |
| The weight meanwhile | A tenth of the turn's, and no floor | Jobs that compute keep their order. |
| Blocking calls in a pass | No hint | See below. |
| After a wait within a pass | No further hint | Each would begin a burst. |
| Nested passes | No hint | Each checkpointed layer would be a burst. The depth is read from PyTorch's `GraphTask`, which has no accessor. |
| GPUs | `cuLaunchHostFunc` on the computing stream | The host runs ahead of the GPU, so a direct call would come a whole pass early. No GPU has run it. |

## What each change gains by itself

Milliseconds lost in a step of `training_bench`, from the tenth on, under the new law's first weights. The steps last 400, 400 and 1,100 ms.

| | `ddp` | `buckets` | `long-bursts` |
| --- | --- | --- | --- |
| `fair` | 37.0 | 56.3 | 420 |
| The learner, with its guess of overlap | 6.2 | 28.3 | 28.4 |
| The learner without that guess | 11.5 | 38.1 | 26.4 |
| Hints, with the least weight while computing | 6.1 | 16.5 | 18.1 |
| **Hints, with a tenth of the turn's weight** | 5.8 | 12.0 | 12.6 |
| The same with 0.03 of it | 5.5 | 14.8 | 9.6 |
| A tenth, with a flat limit of 0.5 solo times | 5.8 | 12.4 | 11.8 |
| A tenth, with no limit | 5.5 | 12.1 | 7.4 |

**The guess of overlap is deleted,** with the learner's moving start. That costs simulated DDP jobs that give no hint 1.3% to 2.5% of a step. On real sockets it had not held: with it,
`ddp-long` ran at 1.10 to 1.34. It also means that `status` counts time as overlapped only for jobs that give hints.

Two models by turns lose 37 ms a round with the cycle's forecast, 57 ms if each is expected to be as large as the last, and 62 ms under `fair`. The learner, which takes both for one burst,
lost 26 to 31 ms under those weights, and 42 against the hints' 39 under later ones. So hints gain little there.

Four false hints were tried on an overloaded link. The liar waited 125 to 150 ms a step, where an honest or a silent job waited 128 to 132, and seeds move that by 3.

Real jobs, in two runs each:

| | `ddp` | `buckets` | CPU seconds for each GB in `ddp` |
| --- | --- | --- | --- |
| No hints, and a quiet level of 190 µs | 1.23, 1.14 | 1.09, 1.12 | 8.0 |
| Hints | 1.08, 1.06 | 1.07, 1.10 | 7.8 |
| A level of seven grains, and no hints | 1.11, 1.04 | | 6.8 |
| **A level of seven grains, and hints** | 1.02, 1.02 | | 6.2 |
| Five grains, and 3.5 | 1.02, 1.03 and 1.03, 1.02 | | |
| Four times the level everywhere, and hints | 1.06, 1.02 | 1.04, 1.05 | 7.4 |
| The same, with batches of 0.5 ms and a probe in each millisecond | 1.02, 1.03 | 1.06, 1.05 | 6.1 |

## What real jobs showed about the law

- **A shaper's bucket passed for the link's rate.** The peak read 3 to 7 Gbit/s on a link of 1, so flows polled, and short calls opened into overflows. `zero1` ran at 1.37.
- **The floor flattened long bursts.** `ddp-long` ran at 1.10 to 1.34 with a quadratic floor, and at 1.02 with a steeper one, a higher first weight and hints.
- **The quiet level was too low for hosts that sleep.** They hold 0.2 to 1.2 ms of queue among themselves, which outlasted drains and passed for TCP: up to 16% of the bytes were sent again.
  Flows with weights below 0.1 also aimed at less than one batch, and shared equally.

That last fault is **not cured.** Two cures worked on real sockets and failed tests in the simulator:

| Cure | Real `ddp` | Why it is not in the law |
| --- | --- | --- |
| A floor of 3.5 to 7 timer grains on the quiet level, for flows that do not poll | 1.02 to 1.03, with no loss to speak of | At 100 Mbit/s it overflows a buffer of 2 ms, and up to 13% of the bursts are late. Ending it at the first loss behind a short queue cures that, but pipelines and small bursts at 200 to 300 Mbit/s still lose. |
| [Two more grains for the drains alone](alternatives/drains-allow-for-sleeping-hosts.patch) | 1.04 to 1.06 in four runs without a false contest, and later 1.06 to 1.08 | It was taken out together with another change, when six tests showed starved flows. |

## Where it stands

These are three runs each of the law as it was left, on seeds that no tuning used. Every run ended with the exact weights. Only in `ddp` did Gloo alternate with it.
Figures in brackets are from an earlier study on the same kind of machine, and `fair` was not run.

| Case | The next law, with hints | Release 0.5's law | Gloo with CUBIC | Equal shares in the model | Target |
| --- | --- | --- | --- | --- | --- |
| `ddp` | 1.038, 1.040, 1.043 | 1.087, 1.078, 1.088 | 1.089, 1.127, 1.173 | 1.27 | 1.03 |
| `buckets`, a few changes earlier | 1.073, 1.063, 1.051 | (1.07) | (1.12) | 1.21 | 1.04 |
| `zero1` | 1.128, 1.116, 1.123 | (1.23) | (1.44) | 1.17 | 1.06 |
| `hsdp` | 1.139, 1.136, 1.101 | (1.20) | (1.19) | 1.11 | 1.08 |
| `unlike-ddp` | 1.141, 1.140, 1.135 | (1.16) | (1.16) | 1.15 | 1.09 |
| CPU time in `ddp`, over CUBIC's | 2.0 | 2.5 | 1 | | 2 |

CUBIC took 3 core seconds for each GB here, where an earlier measurement had 2.2, so the last row flatters. Single runs of earlier builds gave 1.02 for `ddp-long`, 1.02 for `ddp-5g`, 1.04 for `ddp-10g` and 1.03 for `fsdp`.
`ddp-4ranks`, `diloco`, `hook`, `unlike` and `fsdp-blocking` were not run, and nor was the older benchmark's `like`.

![Four DDP jobs go on overlapping under Gloo, and fall into turns under the next law](real-turns.svg)

| Miss | What the traces show |
| --- | --- |
| `ddp` | Steady turns are clean. Jobs that start together need seven or eight steps to part, and the mean counts from the fifth. One run of three still had a false contest. |
| `buckets` | Computing jobs share equally, as above. Four times the level gave 1.04. |
| `zero1` | The jobs stay together, and an earlier build had false contests in a tenth of its samples. Broadcasts that run at once took an earlier run from 1.23 to 1.15, together with fixes of the law. |
| `hsdp`, `unlike-ddp` | They lose about what equal shares do. They were not traced further, and nor were blocking FSDP and 10 Gbit/s. |
| CPU time | Batches of 0.5 ms and one probe in a millisecond save about a quarter: 9.0 to 6.6 in `ddp`, and 11.0 to 8.2 in `buckets`. With the low level they also bring more false contests. |

Two of the hints' tests had no margin until groups stated each call whole: two models now lose 0.5 of what they do under `fair`, and no false hint gains anything.
Jobs with a bucket for each layer gain from a higher level, and not from other weights while they compute: they lost 31 ms a step, 21 with ten times all weights, and 29 to 37 with a least weight, other powers, or progress counted in bytes handed over.

## Wrong guesses, and what failed

- **That the weights of computing jobs were too flat.** On real sockets, parts from 0.1 to 0.4, a steeper curve and no lead all left `buckets` between 1.07 and 1.11. The level was the cause.
- **That the level could follow the measured noise.** Three times the factor gave 1.07 and 1.12, since these hosts show next to none. A floor on the level alone, without the drains' thresholds, kept the false contests.
- **A hint for blocking FSDP,** which makes a whole step one burst. Rings of four then lost 79 ms for 164, and large layers 144 for 185. But two jobs on a lightly used link lost 1.33 times as much as under `fair`, for 0.99, and a call's own bound would rest on its opening alone.
- **A hint at every call of FSDP with prefetching.** It lost 66 to 69 ms, as without, and `fair` 50. Only a declared step with no time limit reached 50.
- **Ending a hinted burst at a long pause.** FSDP with prefetching then lost 80 to 94 ms, for 67.
- **A limit that falls as the square of what is to come.** A ring queues half of its bytes at once, so a job that never said that it waited took up to 1.07 times its bound.
- **The hints under release 0.5's law** ([the part in `src/control`](alternatives/hints-under-the-old-law.patch)). Real `ddp` ran at 1.04 in two runs, for 1.09. But simulated `buckets` lost 44 to 49 ms, for 33 without hints, and a job that
  never said that it waited missed its bound by 0.5%. That law's early floor is the likely cause.
