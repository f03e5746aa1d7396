# A stream that waited for its turn was taken for blocked

## Found by

The tester of the core.

## How it showed

Of 2,000 busy streams on a working link of 20 Mbit/s, 55 to 475 failed with `peer_silent` (`streams/stream-that-awaits-its-turn-fails`).

## Cause

After [three losses in a row](stall-showed-late.md), all time counted as silence until a packet of that very stream arrived. Its next try came only
after every other stream's turn.

## Fix

A path cannot tell streams apart, only sizes. So a stream counts as blocked only since the session last delivered a datagram as large as those that it
lost (`DataPassage`). Time for which the receiver has paused the flow counts only once the next try has failed too.

## Cost

A comparison for each run of acknowledged packets.

## Test

`VisibleFailure.WaitingForATurnAfterLossesIsNoStall`, which failed before, `VisibleFailure.AnotherStreamsSmallMessages*` and `DataPassageTest.*`.

## Tried and failed

Two designs were dropped. Serving lost data first would let a stream that is really blocked take the whole window. Letting any arrival count would hide
a path that passes only another stream's small messages.

At first no pause ever counted. In an incast, data that was really blocked then stalled after up to 3.4 s (`streams/blocked-data-shows-late-in-an-incast`, and
`DataPassageTest.CountsAPauseOnce*`).
