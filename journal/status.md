# Saying what a job waits for

## Problem

An operator's trial ended because nothing named a straggler or a hung rank, and the plugin had no metrics. The answer had to need no
change to the job, and no disk could be allowed to slow it.

## Decision

Each core keeps a ring of 1,024 stretches of sending and of waiting. One thread for each process writes them to a folder, and holds no
lock while it uses the disk. `taketurns status` judges the files with pure functions, so `tests/unit/status` can feed it modelled jobs
whose truth is known. A collector or an HTTP port was not built: either would be one more thing to deploy.

- A collective ends on all ranks together, so the straggler is the rank that waits least. Under the plugin, it is the one that starts sending last.
- A hung rank is the one whose count of calls is behind, or whose peers get no answer.
- A bad NIC is the host that all bad paths have in common.
- Jobs meet if their queues move together, or if they are slow whenever both send. Lost time is the time beyond what the same bytes take alone.

## What was wrong at first

| Fault | Cause | Now |
| --- | --- | --- |
| After a shrink, ranks kept their old numbers. | The largest group named a rank, and the old generation is the larger. | A new generation hides the groups that are over. Other processes are dropped once all its members have reported. Until then they have no number, since one may be a member that died before its next file. |
| 32 of 8,700 healthy modelled jobs had a straggler, and 3.7% of those with 32 ranks and 20% jitter at 30 s. One real job had one too. | Among many ranks, the twelve samples of one agree by chance. | No rank's variance counts as below its job's mean: 0 of 9,000, on the same seeds. With 4 ranks and 10% jitter, a slow rank is found within 15 s in 50% of runs, down from 63%, and within 30 s in 96%. |
| A host that lost 1% went unnamed in one run of two. | Probably one healthy path with a quarter of that loss, which left no common host. | Only the worst paths are asked, and the rest must be four times better together. |
| A NIC at a quarter of the rate was called lossy only. | Loss suppressed the test of rates. | Both are reported. |
| A paused peer made its path look slow. | The pause counted as time on the path. | At most 100 ms between acks counts. |
| A rank with a hung disk shared the blame for another's hang. | Its old file was behind too. | It is blamed only if nobody else is. |
| A job with a straggler showed half its period and half its burst. | The early ranks send, wait, and send again. | The period is the longest among the main senders, and waiting is no computing. |
| Four jobs on `fair` were said to take turns, in 3 runs of 4. | On an overloaded link, the cost that no order avoids is known too roughly. | Jobs must also send three quarters of their bytes while ahead of the others. These sent 0.64 to 0.67 on `fair`, and 0.85 to 0.89 on `taketurns` with quiet cores. |
| A scenario of four jobs gave 1.54 under `fair`, where the real ones ran at 1.31. | It assumed 1% jitter and a common start. | It has the measured jitter and phases. The job that was checked then gave 1.45 against 1.30, so it still overstates the gain. |

## Measured

These are three runs of `bench/status/accuracy.py`, of 25 s for each case, on real processes and shaped kernel links. The truth about lost
time comes from a twin with a link to itself. All precede this release's last change of the law, and the rule for turns changed after the second.

| Target | Result |
| --- | --- |
| A rank that is 10% slow is named. | 12 of 12 jobs |
| A slow or lossy NIC is named. | 12 of 12. One slow NIC was called lossy as well. |
| Nobody is blamed in a healthy job. | 15 of 15 |
| A hung rank is named within 30 s. | 19 s under PyTorch and 17 s under the plugin, once each by hand |
| Lost time is within a fifth. | **Missed:** 55 of 75 jobs |
| Under 100 series | 41 at most |

The misses in lost time:

| Jobs | Misses | Error |
| --- | --- | --- |
| Under the plugin, computing while they send | 9 of 9 | 29% to 54% too high, probably since delay that their computing hides is counted |
| Two on `fair`, which lose 3% to 10% | 6 of 6 | 22% to 34% too low |
| Under the plugin, without overlap | 3 of 12 | Up to 27% |
| Two in turns, which lose 1% | 2 of 6 | 0.3% of their time |

One more run, with the final law, named every fault and blamed nobody else. Lost time was within a fifth for 23 of 25 jobs.

Two earlier runs played all 14 cases at once on 12 cores. Even a lone job's rate then varied twofold. There, and once more on a busy
machine, two jobs on separate links were said to meet.

Microseconds for a sum between two hosts, in four alternating rounds:

| Status folder | 1 KB | 16 MB |
| --- | --- | --- |
| None | 151, 106, 82, 87 | 10,360, 8,344, 7,329, 7,856 |
| Working | 205, 123, 83, 93 | 10,346, 8,620, 7,469, 7,940 |
| Full | 118, 108, 117, 110 | 8,128, 7,989, 7,821, 8,702 |
| Hung | 116, 95, 93, 85 | 8,127, 7,292, 7,605, 8,607 |

The rounds vary too much to show a cost of a few percent. A straggler under the plugin was not tried, nor were hosts with separate clocks.

## Agreeing with the jobs' clocks

**Problem.** On a path of 40 ms, `status` said "take turns" above a drawing of collisions, and gave 0% to 13% for jobs that lost 17% to 21%. It had three faults. The verdict came from a model of cost, and not from the drawing.
A job that was never alone took its share for the path's rate. And such jobs were never "fast", so they did not seem to meet.

The choices below were made on 60 recordings of real jobs on six paths of `bench/noisy_path`, under both policies, on a busy machine.

### Who meets

Pairs from different recordings stand for jobs on separate links.

| Evidence | Jobs on one link | On separate links |
| --- | --- | --- |
| Both are fast, over what chance gives (the old rule, under 0.3) | 0 to 2.9, above all with five jobs | Under 0.3 in 5% of pairs, and more in the first seconds |
| The product of their rates, over that of their means | 0.14 to 0.8, and near 1 when they always collide | Under 0.77 in 5% |
| Rank correlation of their queues, in samples of a round trip | 0.62 to 0.99 | Over 0.39 in 5%, and up to 0.78 |
| The same for the queues' steps | 0.36 to 0.96 | Over 0.32 in 5% |

The two correlations are averaged, and must pass 0.5 and five standard deviations. The product stays for policers and separate queues. Between "meet" and "apart" lies "the files do not show".
The grid of 2 ms ticks gave way to one running sum for each job, which the drawing, the verdict and the lost time all read.

### Lost time

| The time of a burst alone comes from | Figures that were over 5 points off |
| --- | --- |
| The rate of the job's lone moments, or else its top rate (the old rule) | 247 of 636 |
| The median of its lone bursts, or else its lone moments, or else the joint rate and 1.5 round trips | 84 of 1,325 |
| The joint rate before lone moments, capped by the job's own 95th percentile | 49 |
| Capped by its best moment | 42 |
| **And the upper quartile of its lone bursts** | 35, of which 21 are one run whose lone twin met a busier machine |

The wrong guess was that a lone moment shows the path's rate. On a long path it is often the repair after a collision, and even the next lone burst opens slowly.
Bursts beyond the end of a rival's file had counted as lone. With under three bursts the error reached 27 points, so no figure is given then.
A mean over 30 s lagged over 8 points behind the last six calls in one report of 11, so the text gives the last 8 s first.

`bench/noisy_path/beside_status.py` gave these errors in points, on 32 quiet cores, with two fresh seeds for each cell and a report every 2 s. None of its 626 verdicts was wrong.

| Path | `taketurns` | `fair` | Overloaded, `taketurns` | Overloaded, `fair` |
| --- | --- | --- | --- | --- |
| `quiet` | −0.9 to 0.3 | −1.0 to 0.3 | 1.4 to 2.4 | −3.9 to 2.8 |
| `vm-caps` | −1.8 to −0.1 | −1.6 to **5.8** | 0.2 to 2.8 | **−5.4** to 1.4 |
| `vm-trunk` | −1.9 to −0.9 | −2.0 to −0.9 | −0.5 to 0.9 | −4.7 to 0.6 |
| `metro` | −1.0 to 0.4 | −1.9 to 0.2 | −3.3 to 0.7 | −1.8 to 1.0 |
| 40 ms, at 200 Mbit/s | −4.3 to 0.5 | −3.2 to 0.3 | −1.6 to 0.7 | −1.8 to 1.1 |
| `regions` | −0.3 to **6.1** | −2.0 to 1.0 | | |

So 21 of 2,347 figures missed the target, and the cause was not traced. An earlier run had up to 10.9 on `wild`, before figures were withheld for too few bursts.

With six recordings in one folder, the product of rates joined 53 of 46,785 separate pairs, and the queues one. Jobs that collide elsewhere can be slow in step. So the product no longer joins two jobs that queues have placed,
which leaves a false meeting in 19 of 250 such folders. With 256 jobs on one link, a report takes 9 s of processor time, where it took 3.

### The scenario

Each job is a ring of two ranks, on a link with the measured rate and delay. `delay_jitter` is the law's own measure of noise: in the simulator, that came to between 0.4 and 3.4 times the key, at 100 and 1,000 Mbit/s, and to nothing in one case.
Real turns gained −1.5% to 6.3% over `fair` in those runs, where the scenario promised up to 10 points more, and four times had the wrong sign. Three faults made simulated `fair` collide:

- Compute times were what the estimated bursts left of the period, so equal jobs drifted through each other. They are now the measured pauses. That was cured before those runs, and alone it did not help.
- Phases were carried forward by mean periods, so jobs in turns could start together. They now start as they are drawn.
- Each NIC was as slow as the link. It is now the stated one, or four times the link.

With all three cured, five scenarios with room promise −0.5% to 1.8%, and an overloaded quiet one still 9.5%, where sockets gave 4.6%. Those come from the recordings, and the paired runs were not repeated.

### The other findings

Under the new law the recordings lost up to 7% of their packets to full queues, and at most 0.1% passed for stray loss, so `TaketurnsLossyPath` holds. No straggler was invented.
A NIC was called slow in 8 reports, in jobs that met others unseen, and in none once those were seen. The rules for hangs and failures read nothing that the law sets, so none could go.

## Wide jobs and ranges

**Problem.** The mean over a ring's ranks hid most of its delay. In a ring of 12, the two ranks at the shared link were busy for 171 ms alone and 280 ms beside a rival, and the other ten for 64 and 85. The sums took 176 and 298.

The choices were made on 19 recordings of real jobs, against their own clocks.

| Question | Choice | What else was tried |
| --- | --- | --- |
| How long is a burst? | As long as the busiest ranks send. | The time in calls was not built. It includes waits for stragglers, and its lone value cannot be derived from a rate. |
| What would a job that is never alone get? | Its rate plus its rivals', weighted by how many slow flows each has. | One for one gave 8.0 MB/s for a true 5.7 where a ring crossed the link twice each way, and the weights 5.8. The job's lone moments gave 6.9 for a true 10.9. |
| What does computing hide? | The delay that it outlasts, by the job's own word. | In proportion, 34% for a true 50%. By the law's flag, which ends early, 21% for a true 5%. |
| What if the files allow more than one answer? | A range, once they are over 6 points apart. | A figure was 10 points too high for ranks with 15% jitter, and 11 for a job that overlapped its calls without saying so. |

On layouts that were not used for that, a ring of ten was within 3 points in all 7 reports. Exchanges, a parameter server, a pipeline and sharded steps mostly got ranges 13 to 41 points wide. Of those 28 reports, one missed the truth by 4 points and one by 5.

To look for false meetings, six recordings were put into one folder, 250 times. Jobs with similar periods were joined in 33 folders. Comparing all their samples, and asking that the likeness lasts and shows in the queues' steps, leaves 6.
It also finds 1,245 true pairs, for 1,115.
