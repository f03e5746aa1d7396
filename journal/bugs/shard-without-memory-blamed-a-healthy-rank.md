# A shard without memory blamed a healthy rank

## Found by

The tester of collectives.

## How it showed

An allocation failed on a shard of rank 1. Both ranks were told that rank 0 was lost, and the endpoint's other group went on with a dead shard.

## Cause

Only the home shard had a handler for exceptions. Another's failure showed as a failed stream.

## Fix

In a group's endpoint, a shard throws its exception again on the home, which fails every group with it.

## Cost

One failed allocation on a shard now fails all the endpoint's groups, even those that were not using that shard.

## Test

`groups/shard-without-memory-blames-a-healthy-rank`.
