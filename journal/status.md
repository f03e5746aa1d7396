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
- Jobs meet if they are seldom both fast while both send. Lost time is the time beyond what the same bytes take alone.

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
