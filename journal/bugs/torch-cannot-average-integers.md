# Lightning could not log a mean across the ranks

## Found by

The tester of the clients.

## How it showed

`self.log(..., sync_dist=True)` in a validation step ended the job with "cannot reduce int64 by average"
(`torch/torch-lightning-cannot-log-a-synced-mean`).

## Cause

Lightning averages its count of samples with `AVG` on every backend but Gloo. NCCL takes that for integers, and this backend refused it.

## Fix

The backend sums a copy in 64 bits, so that narrower types cannot overflow, and divides it, rounding toward zero.

At first a sum of `int64` could still wrap, and six clocks in nanoseconds gave a wrong average with no error
(`torch/torch-average-of-large-integers-wraps`, found by the tester of the clients). Each such element now travels as its two halves of 32 bits, each summed in 64,
and is put together in 128. The other interfaces refuse to average integers.

## Cost

Such a call works on a copy, and one of `int64` moves twice the bytes. The ranks see it as a sum of `int64`, so it
[takes a second collective](integer-average-hid-differing-calls.md) to compare the calls.

## Test

`test_integers_are_averaged_as_lightning_expects` in tests/system/torch/test_usage.py. It fails without the fix, and with one that rounds down.
`test_an_average_of_int64_is_exact_though_its_sum_overflows` is beside it.

## Tried and failed

Nothing.
