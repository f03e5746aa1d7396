# The trial called a busy sum stalled

## Found by

A tester of the operator's tools.

## How it showed

Sixteen jobs that overloaded the path were played for a minute at the full rate, and then failed.

## Cause

A run had a deadline of twice its length and 30 s, and the plan counted lone bursts.

## Fix

The deadline is gone. A TCP link fails once it has moved nothing for three silences, and names the host that it waited for. Groups have their own timeout. The plan counts an overloaded iteration at its true length.

## Cost

None.

## Test

`trial/trial-calls-a-busy-sum-stalled` and `TrialPlan.CountsAnOverloaded*`.
