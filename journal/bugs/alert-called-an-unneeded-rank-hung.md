# The alert called a rank hung that nobody waited for

## Found by

The tester of the operator's tools: `status/alert-calls-an-unneeded-rank-hung`.

## How it showed

`TaketurnsRankHung` fired for a rank that wrote a checkpoint, while another waited for a third.

## Cause

The rule paired any waiting rank with any inactive one.

## Fix

`taketurns_rank_awaiting_seconds` says whom a rank waits for, and the rule joins on that.

## Cost

Up to four more series. A collective still counts as a wait for any rank, also in a subgroup.

## Test

The script, and `Status/VerdictSearch.*`.
