# Judging a run

An outside evaluation found that the audit and the report could give a wrong verdict without saying so.

## Lines that cannot be read

The log reader skipped every line that it could not parse, so that a line torn by a power cut would do no harm. One stray
blank in a `corrupt` line then turned a broken promise into a kept one.

| option | outcome |
| --- | --- |
| Count skipped lines, and warn | The exit code would still say "kept". |
| Allow only the file's last line to be bad | A worker that restarts appends to its log, so a torn line can lie in the middle. |
| **Allow the beginning of a line, where the file ends or a new life follows** | Chosen. Old logs read as before. |

Parsing was not the only place that lost evidence. An entry whose `peer` belonged to no flow, and the log of a worker that the
scenario lacked, were read by no check. Both are now errors.

## Names as formulas

The usual cure is an apostrophe in front of the cell. But programs match `bursts.csv` to the scenario by the job's name, and would
no longer find it. Quotes alone do not stop a spreadsheet. So the scenario's reader refuses such names.

## Jobs left out of the steady state

On three-tier-churn the steady state covered 60 of 249 workers, and said 1.05 where the whole run was 1.12. Judging promise 4 by
the whole run instead would count the iterations just after each start, which the promise exempts. So both figures are shown,
and a run whose steady state leaves out a job can break the promise but not keep it.

## How coarse a scale may be

Slowdown of `taketurns` against `fair`, in `sim` at 20deb52, with one seed. The scale was varied, and is given as the packets
that the buffer then holds.

| packets in the buffer | four-jobs | rack-scale | four jobs, 250 us buffer |
| --- | --- | --- | --- |
| 83 | 1.018 / 1.045 | 1.030 / 1.058 | 1.012 / 1.387 |
| 42 | 1.018 / 1.068 | 1.059 / 1.060 | 1.015 / 1.382 |
| 33 | 1.022 / 1.123 | **1.079 / 1.069** | 1.034 / 1.258 |
| 21 | **1.055 / 1.039** | **1.086 / 1.076** | 1.066 / 1.132 |
| 8 | **1.263 / 1.066** | **1.195 / 1.174** | **1.483 / 1.178** |

The outside report showed a reversal at two packets, but it begins near 40. A deep buffer is not enough either: with 100 ms,
four-jobs gave 1.023 / 1.031 with bursts of 100 packets, and 1.044 / 1.038 with 50. The warning therefore comes below 64 packets, in
the smallest buffer that a flow crosses or in the largest burst.

## Clock drift

A worker times its compute on its own clock, so 500 ppm of drift shortens 10 s by 5 ms, which the audit took for a false record.
Allowing for that was not enough. At 10,000 ppm a test found that a worker also stops by its own clock, up to 2 s early in a run
of 200 s, and the audit missed an iteration there.

## Spreading a flow over its paths

Under ECMP the bounds need each flow's part on every link, when it is spread evenly over its shortest paths. Listing the paths is the
obvious way, but a chain of diamonds has exponentially many. The part on a link is the paths that reach it, times those that lead on from
it, over all paths, which takes two passes over the links. An outage just removes links before the passes. This is not the same as an even
split at each switch: with two paths behind one next hop and one behind the other, the parts are 2/3 and 1/3.

## Replaying flow by flow

The replay used to start all of a burst's flows together. Now each starts when it really did, so there are as many events as flows, and
under ECMP each flow crosses dozens of links and is replayed twice. The two replays run side by side. Links that carry the same parts of
the same flows cannot both be the limit, so all but the slowest are dropped first. That alone gave these CPU times, with the same figures:

| scenario | all links | redundant links dropped |
| --- | --- | --- |
| rack-ecmp | 0.14 to 0.17 s | 0.11 to 0.13 s |
| mesh-200 | 0.48 to 0.58 s | 0.43 to 0.45 s |
| crowded-pod | 4.5 to 4.9 s | 2.8 s |

Judging then costs about 2% of simulating or less on the shipped scenarios, so a replay that shares anew only the links that an event
touches was not built.

## Agreement with a separate judge

The figures were compared with those of a separate program, written to the same definitions, which reads only the scenario, `bursts.csv`
and `flows.csv`. The runs were the shipped scenarios, 30 generated ones, and 60 small fabrics with one to four random events each.
Verdicts, excuses and the number of record faults agreed everywhere. Two kinds of difference remained:

- The replay takes events within 0.1 ms together, so rounding can move an end by a step. The worst ratio differed by up to 0.0013 in four
  runs, and mesh-200 had 92 late bursts against 93, of 24,243.
- In two runs the slowdown differed, by up to 0.0023. The other program reads `396.68ms` as slightly more than 0.39668 s, and so drops the
  first iteration of the job that starts last. Whole nanoseconds have no such error.

## The logs or the record

The audit could read `bursts.csv` and `flows.csv`, or make them afresh from the logs. It does the latter, because the logs are what the
workers saw, the hosts of one run have no record until their logs are merged, and older folders have no `flows.csv`. A record that
differs from the logs gets a warning. Calling it a record fault was rejected: saving the file from a spreadsheet would break a promise.

## What adoption saves

A run and its fair twin last equally long, so their workers' hours are the same, and their difference says nothing. The difference of the
two whole-run slowdowns is closer, but the quicker run does another mix of work. So each job's work in the one run is priced at that job's
slowdown in the other.

For partial adoption, `compare` writes a scenario file in which the other jobs have `policy = "fair"`. A list of adopters in `run.json`
would have been less code, but then the folder's scenario would not say what was played. Two scenarios count as the same workload if their
TOML is equal once `count` is spelt out and policies are removed, which also covers keys that are added later.

The first page listed all jobs in a scrolling box, best first. On three-tier-churn that showed ten gains under a headline that reported a
loss. It now shows both ends of the list.

## An excuse that hides a slow failover

Under ECMP a burst is excused for the whole of an outage on any of its flows' fixed routes, and a wide ring nearly always has such a flow. A
tester showed jobs that stalled for 8 s beside a live spine: killing one spine gave `BROKEN`, and killing the other gave `kept`. That is the
definition that outside judges of a run use too, so it stays, and the manual now says to read `flows.csv` for such stalls.
