# A network that dropped the acks' mark stopped every job

## Found by

Reading other projects' reports of faults.

## How it showed

Behind a router that drops CS6, `send` ended at its timeout with "no receiver answered", though TCP and the handshake passed (`network/dropped-mark-stops-every-job`).
A policer on that class slowed every burst instead.

## Cause

Every reply had DSCP 48, and nothing fell back.

## Fix

A silence of 50 ms and two reply times, or a gap in the replies' numbers on a flow that has lost replies, starts a trial. The responder sends eight pairs of echoes, one marked and one plain.
If the plain ones get six ahead, the session's replies lose the mark, and the sender logs a warning. The suspicion is a guess, and only the comparison decides.

## Cost

A trial is 17 small packets. It comes at most once a second on a lossy path, and at each doubling of a silence. A healthy flow sends none.
Where the mark is dropped, each new session waits for its first trial. In the simulator a first megabyte then arrives within 400 ms.

## Test

`MarkedReplies.*`. With the responder ignoring the verdict, 18 of its 24 cases fail. The other six check that cuts and random loss leave the mark alone.

## Options that were not built

| Option | Why not |
| --- | --- |
| No mark by default | Acks would wait behind data on every network that serves CS6 first. Against a full queue that took the median time to an ack from 17 ms to 250 ([the fabrics](../lab-fabrics.md)). A stated mark would still be fatal. |
| Drop the mark at any silence | Each cut or pause would cost the priority for good, and the warning would be false. |
| Leave every eighth ack unmarked, and compare all the time | Those acks would come late behind data, and disturb the round trip that the law reads. |
