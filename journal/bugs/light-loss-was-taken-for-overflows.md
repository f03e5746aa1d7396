# A cable's light loss was taken for overflows

## Found by

The scorecard's `lossy-cable`, and `Sharing.TurnsSurviveLossAndReordering`, which an unrelated change of the wire tipped.

## How it showed

A job that lost 2% on its own cable had 83 of 851 bursts in its scenario over the bound. Three jobs on a link that lost 1% kept overlapping on about a quarter of the seeds.

## Cause

Each loss behind any queue counted as an overflow. The flow learned a buffer of 160 µs for 10 ms, and cut its bid. Only [a loss of over 12%](cables-loss-was-taken-for-an-overflow.md) was ever put down to the cable.

## Fix

Traces showed that an overflowing buffer loses about 30 times more behind its long queues than behind its short ones, and a cable the same.
`LossCause` compares the two, and light loss that is even is kept from the law and the guard. Without such evidence, loss counts as before.

That scenario now has no late burst. The three jobs run at 1.03 to 1.04, against 1.12. On real sockets, `sharing/light-loss-starves-a-job-beside-another` had none of 31 bursts late.

## Cost

A flow on a bad cable notices a new overflow only after about a hundred more losses. In 180 simulated cases beside TCP, no figure changed. Behind a policer, the loss went from 7.5% to 7.7%.

## Test

`CauseOfLoss.*` and `Sampled.*/fast_job_on_a_bad_cable`.

## Tried and failed

- The part of the losses whose recent peak queue was well below the learned buffer. It was 13% to 18% on a cable, and 3% to 23% in overflows.
- Sparing only the learned buffer, and still cutting the bid. The three jobs stayed at 1.12.
