# A new NCCL communicator failed for its predecessor's pause

## Found by

The tester of connectors.

## How it showed

After a pause of over `TAKETURNS_SILENCE`, 8 of 8 new communicators failed, although both ranks and the network were
healthy again (`nccl/nccl-old-verdict-fails-new-connection`).

## Cause

All connections to a peer shared one watch for the endpoint's life. A new one joined a watch that the peer had already
given up, or that was about to time out, and took its verdict.

## Fix

A connection joins a watch only in that watch's first second, or the first quarter of the silence if that is less.
Neither end can have timed it out by then. The age is by a clock that counts pauses. The sender ends a watch with its last
connection, which races with nothing, since no new connection can join it.

## Cost

A peer has one stream of fast heartbeats for each second in which connections to it were opened, in place of one in all.

## Test

`Communicators.ANewOneWorksRightAfterAPauseThatFailedTheLastOne`.

## Tried and failed

Nothing was built for this. Sharing a watch that has lately heard its peer is not enough, since a rank that wakes from a
pause may read replies from before it.
