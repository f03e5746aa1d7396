# A lead or light loss starved a late burst

## Found by

The tester of timing.

## How it showed

A job whose receiver uploaded a file took 5 to 9 times its share (`sharing/receivers-own-upload-starves-its-sender`).
With 2% loss beside a neighbour, 25 simulated bursts were over the bound
(`sharing/light-loss-starves-a-job-beside-another`).

## Cause

The lead penalty and the loss cut multiplied the floor, and lateness was measured by the progress that the peer
reported.

## Fix

The floor comes last, and counts the flow's own progress. Loss lowers it by at most five times the part of the packets
that is lost. No burst of the lossy scenario is now over the bound. An unrelated upload still lowers the weight down to
the floor.

## Cost

None was seen. [The bound](../bound.md) has the figures of these fixes together.

## Test

`Law.KeepsTheFloorOfAnOverdueFlow*`, and that scenario in `Sampled`.

## Tried and failed

Nothing.
