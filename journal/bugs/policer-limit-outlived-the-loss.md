# A policer's limit outlived the loss

## Found by

The tester of timing.

## How it showed

Short bursts stayed at 2 to 3 times their time for about 5 s (`sharing/policer-limit-outlives-the-loss`).

## Cause

The limit grew only with the time spent sending in complete spans.

## Fix

It ends 2 s and eight pauses after the last heavy loss. The bursts of those 2 s were still slow until
[a cable's loss set no limit](heavy-loss-was-taken-for-a-policer.md).

## Cost

A job behind a real policer may measure it again after eight bursts.

## Test

`Policed.ForgetsALimitThoughItsBurstsAreTooShortToRaiseIt`, and that scenario in `Sampled`.

## Tried and failed

Without the eight pauses, a job that computed for over 2 s flooded the policer in every burst.
