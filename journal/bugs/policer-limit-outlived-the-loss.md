# A policer's limit outlived the loss

## Found by

The tester of timing.

## How it showed

Short bursts stayed at 2 to 3 times their time for about 5 s (`timing/policer-limit-outlives-the-loss`).

## Cause

The limit grew only with the time spent sending in complete spans.

## Fix

It ends at the first pause that comes 2 s after the last heavy loss. The scenario went from 19 bursts over the bound to
none.

## Cost

A job that pauses for over 2 s measures a real policer again in each burst. A lone real job then lost 16% of its packets,
against 7%, in about the same time.

## Test

`Policed.ForgetsALimitThoughItsBurstsAreTooShortToRaiseIt`, and that scenario in `Sampled`.

## Tried and failed

Nothing.
