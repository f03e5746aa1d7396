# `status` invents a straggler beside overlapped sums

## Found by

The tester of the operator's tools.

## How it showed

Equal ranks overlapped each sum with their next step, and one was half a step behind. Nobody waited for it, yet it was said to compute for twice as long.

## Cause

All the time for which a collective is unfinished counts as waiting, and the rest as computing.

## Fix

Each process counts the collectives that the application waited for in under half of their time. If those are over three quarters of a job's, neither `status` nor the alert names a straggler.
DDP waits through futures, where the library sees no wait, so a job that says when it computes is judged as before. Counting callbacks as waits failed, since the Python binding attaches one to every call.

## Cost

A straggler goes unnamed in a job that gives no hints, and that overlaps, polls or uses callbacks for nearly all its calls. There is one more series.

## Test

`Stragglers.ARankThatCallsLate*` and `status/status-invents-a-straggler-beside-overlapped-sums`.
