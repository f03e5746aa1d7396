# Telling a job's workers how far the slowest has come

## The problem

A job ends with its slowest flow. When each flow goes by its own progress, the progress term amplifies every chance
difference between them, and different links pick different jobs to hold back. Then every job has a victim somewhere.
The fluid model put the cost at 0.04 on larchmont-fragmented. In packets it was three times that.

## Options

The case is a small fragmented cluster: 16 rings of 20 workers, each in 5 of 20 racks. One seed, 5.5 s, so differences
under about 0.03 mean little. An oracle that read the other workers' state gave the upper rows.

| what the progress term uses | slowdown |
| --- | --- |
| The flow's own worker | 1.445 |
| Nothing; age alone, which all of a job's workers share | 1.34 to 1.50, and the three-link job of three-bottlenecks stays out of step (1.09) |
| Oracle: the slowest within 8 ranks | 1.371 |
| The same, and a flow that is ahead gives way by as much | 1.334 |
| Oracle: the slowest within 2 ranks, giving way | 1.345 |
| Oracle: the mean within 2 ranks, giving way | 1.403 |
| **Real: four bytes in each ack, 4 ranks downstream** | **1.337** |
| The same, giving way by once or twice the lead | 1.339, 1.363 |

Nearby ranks were enough, so there is no tree and no extra message. A receiver that is itself sending a burst adds four
bytes to its acks: the least progress within 0, 1, 2 and 3 hops of it. A plain minimum would circle the ring and keep
an old low value alive for ever; counting hops ends that. The term for giving way paid with the oracle and not with
real, slightly stale news, so it was dropped.

## Ranks that exchange no data

Reports travel against the data, so they do nothing for `pairs`, for an `incast`, or between the parallel rings of one job. For a while the lab's workers asked their barrier's hub, whose work grows with the width. No user's job had it.

Now the core does it for whoever calls `join_job`, which groups and the lab's workers do. A rank that is losing time sends its report to two others in each 32nd of a solo time, and they answer with theirs.
It takes the ranks that are a power of two further on, by turns. A group has sessions with those anyway. So a rank sends and gets about four notes in that time at any width, and a settled job sends next to none.

Figures are whole-run slowdowns in the simulator, on two to four seeds that were used in tuning. The law changed meanwhile, so compare only within a row.

| Case | Acks alone | The hub | The exchange |
| --- | --- | --- | --- |
| Three jobs of eight senders | 1.274 | 1.014 | 1.017 |
| Uneven jobs of many senders | 1.170 | 1.012 | 1.009 |
| Three jobs of 64 senders | 1.481 | 1.015 | 1.024, but up to 1.48 where flows took each other for TCP |
| Four rings of 24 on one spine | 1.157 | Not used | 1.057 |
| `rack-ecmp` | 1.051 | Not used | 1.061 |
| Three real groups of eight senders: `wide_jobs --pairs --racks`, second half, six seeds | 1.48 | | 1.11, with four seeds at 1.01 |
| Twelve real rings of eight, dealt over 32 hosts, second half, eight seeds | 1.23 | | 1.15 |

| Choice | Result |
| --- | --- |
| Two fixed partners, the nearest and the furthest that answer | 1.18 with 64 senders. Four hops reach too few ranks. |
| Fixed partners, drawn by rank | 1.16 |
| By turns, all ranks in step | 1.10 |
| **By turns, from a place that the rank sets** | **1.02** |
| 16 exchanges in place of 32 | One run of four stayed at 1.11. |
| News that lasts for 2.5 intervals in place of 1.3 | 0.005 slower over four cases |
| Asking from 0.05 solo times lost, for all | A settled `rack-ecmp` always asked, and ran at 1.062 against 1.047. Half of that was the notes' bytes. |
| Asking from 0.2 on, for all | Eight senders ran at 1.09. |
| **From 0.05, or from 0.25 if acks bring reports** | 1.047 on `rack-ecmp`, but the rings of 24 lose most of their gain. |

News counts only if its burst began within half a solo time of the rank's own, and is within a factor of four in size. Otherwise a pipeline's stages would yield to each other.
The reply to any request carries an ack's report, which passed by that test. So such reports now count only on a flow that has a backlog.

**A wrong guess.** The first version encoded a temporary, which the codec took for decoding, so all news was empty. It still gained, by those replies, and three rounds of tuning went by before equal results gave it away.

**The NCCL plugin** sees connections and no ranks, and never sees the peers that NCCL reaches within a host. So it has the acks, which cover its rings and trees, and cannot couple the parallel rings of one job.
