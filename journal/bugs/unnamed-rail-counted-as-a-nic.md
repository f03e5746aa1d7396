# A pause doubled the rate of a NIC

## Found by

CI on a busy machine, where PyTorch's `test_settings` failed once.

## How it showed

After its peer had paused, a flow was allowed 2 Gbit/s through a NIC of 1. Release 0.4 does the same.

## Cause

A flow's first rail may name no NIC, and counted as the first listed one. The pause made the flow find a second rail through the NIC that the first really used, and it added their rates.

## Fix

Only rails that name their NICs add up.

## Cost

None.

## Test

`network/pause-doubles-a-nics-rate`, which CI runs.

## Tried and failed

Nothing.
