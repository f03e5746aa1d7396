# The record counted an arrival that its receiver had forgotten

## Found by

CI, once a change to the law had shifted the timing of `RandomOutages`.

## How it showed

After a kill, the audit said that a job's flows disagreed with its burst, though the run was sound.

## Cause

A worker held its part of a burst, and was killed before its commit. The record still counted that arrival, and so ended the burst when the other
parts came. The real repeat then fell into the next row, which no outage excused.

## Fix

A receiver that opens at the start of a burst which is still under way no longer counts as holding it, or any later one. One that opens further back has lost
its disk, and its job begins a new generation.

## Cost

Such a row of an earlier run now ends later, so `audit` warns that the run's `bursts.csv` disagrees.

## Test

`RecordTest.ABurstIsNotOverWhileARestartedReceiverLacks*`, `AReceiverThatRestartsTwoBurstsBack*` and `RandomOutages.*/2`, which failed before.

## Tried and failed

Nothing.
