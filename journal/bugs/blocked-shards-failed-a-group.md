# Shards that were blocked later failed a group

## Found by

The tester of collectives.

## How it showed

A firewall began to pass only the ranks' listed ports while a job with shards ran. Both ranks failed after `silence`, although they heard each other.

## Cause

A stream that had moved to its stripes had no way back.

## Fix

When a stripe stalls, the sender tests the first stream with an empty message. If that is acknowledged and the stripe is still stalled 300 ms later, the sender closes its stripes and repeats all unacknowledged messages on the first stream.
The receiver drops those that it has had, so it does not matter that a sum in place may have overwritten their source. The ends try stripes again later, but not within 30 s.

## Cost

The job stalls for about 1.3 s.

## Test

`Dealing.GoesBackHomeWhileAShardIsCutOff`, and `groups/firewall-that-blocks-shards-later-fails-the-group`.

## Tried and failed

Without the pause of 30 s, stripes opened again over a path that passed only small packets, and the job stalled three times in a row.
