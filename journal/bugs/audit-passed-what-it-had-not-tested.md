# The audit exited 0 over misses, and the demo stated a gain from untrusted runs

## Found by

The reader of the known bugs.

## How it showed

Late bursts on a busy machine or a very lossy link gave exit code 0. Promise 2 was `kept` in runs without any outage. The demo stated its gain however late the machine had run.

## Cause

`untested` stood both for no evidence and for a miss that might have another cause. The demo doubted only a loss.

## Fix

A miss that cannot be judged gives exit code 4. Late bursts on a link that spoils 5% count as such. Promise 2 is `untested` unless a stall was due. The demo compares its runs only if both are trusted.

## Cost

Scripts that took 0 for "nothing is BROKEN" must accept 4 too. On a busy machine, the demo draws its runs and states no gain.

## Test

`Outages.*` and `TwoHosts.AKilledRuns*` in tests/unit/audit, and `Demo.*`.
