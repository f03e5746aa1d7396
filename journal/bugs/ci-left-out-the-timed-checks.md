# CI left out the independent checks that have a time limit

## Found by

A review of CI.

## How it showed

It ran 30 of the 54 checks. None of those held a stall, a death or a hung disk to its promised time.

## Cause

Every check with a limit was taken to need a quiet machine.

## Fix

Twenty more run, unchanged. With a load of 30 to 85 on 32 cores, their stalls showed within 0.83 s of the 1 s allowed, data moved within
0.11 s of 0.25 s, and deaths showed within 0.84 s of 2 s. They run beside the open bugs' scripts, each on half the cores.

## Cost

A regression of these times now fails CI, as it should. So may a rare fault on a new seed, which the check prints.

## Test

`make test-independent`.

## Tried and failed

Four checks cannot be made steady without weakening them, and run only under `tests/system/independent/run`.

| Check | Why it fails now and then |
| --- | --- |
| `outages.toml`, `overlapping-faults.toml` | On a quiet machine a few bursts in a thousand are over the replay bound, which is not promised. On a starved one the record has faults, such as a job that is slow to recover. |
| `simulated-churn` | The replay bound again: 2 bursts of 5,091, by up to 1.64 times, on one of two seeds. |
| `real-churn` | A busy machine gives no pair of trusted runs. On a quiet one it shows a known issue, so it runs as that issue's script. |
