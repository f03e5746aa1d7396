# Lightning could not log a mean across the ranks

## Found by

The tester of the clients.

## How it showed

`self.log(..., sync_dist=True)` in a validation step ended the job with "cannot reduce int64 by average"
(`clients/torch-lightning-cannot-log-a-synced-mean`).

## Cause

Lightning averages its count of samples with `AVG` on every backend but Gloo. NCCL takes that for integers, and this backend refused it.

## Fix

The backend sums a copy in 64 bits, so that narrower types cannot overflow, and divides it, rounding toward zero.

## Cost

Such a call works on a copy. The ranks see it as a sum of `int64`, so they do not notice if one of them asks for that instead.

## Test

`test_integers_are_averaged_as_lightning_expects` in tests/torch/test_usage.py. It fails without the fix, and with one that rounds down.

## Tried and failed

Nothing.
