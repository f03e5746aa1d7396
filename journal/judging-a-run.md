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
