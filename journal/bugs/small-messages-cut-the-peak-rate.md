# Tiny messages slowed a lone job

## Found by

The tester of timing.

## How it showed

With 30 of them in each pause, every burst took 2 to 3.6 times its time alone (`sharing/small-messages-slow-a-lone-job`).

## Cause

Each was a burst, and each burst cut the peak rate by 13%.

## Fix

The rate decays only after a burst that measured one. The scenario went from 36 bursts over the bound to none.

## Cost

None was seen. [The bound](../bound.md) has the figures of these fixes together.

## Test

`Peak.IsKeptThroughBurstsThatAreTooShortToMeasureARate`, and that scenario in `Sampled`.

## Tried and failed

Leaving out the decay at a flow's first burst too. Eight jobs that started together then lost up to 5% of their packets
to the guard's probes, against 0.1%.
