# `status` understated what wide jobs and DDP lose

## Found by

A tester of the operator's tools.

## How it showed

A ring of 12 hosts lost 25% to 30% of its time, and was told 1% to 17%. A DDP job lost 47%, and was told 27%.

## Cause

A burst's length was the mean over the ranks, though those behind the shared link are idle while they wait for its data. A delay was scaled by the part of the burst that was not overlapped, though it comes at the end.

## Fix

The ranks that are busy for longest give the length, the rate and the queue. Computing hides only the delay that it outlasts. The job's own word says for how long it computes: the law's flag ends sooner, which gave 20% for a true 5% with a long backward pass. Where the files allow figures over 6 points apart, the report gives the range.
[The journal of `status`](../status.md#wide-jobs-and-ranges) has the figures.

## Cost

Some jobs get a range where they got a figure.

## Test

`Traffic.AWideRingLoses*`, `Traffic.ComputingHides*`, `Traffic.ItsLossIsARange*` and `status/status-understates-*`.
