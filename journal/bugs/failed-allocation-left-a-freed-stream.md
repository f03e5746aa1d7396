# A failed allocation left a pointer to a freed stream

## Found by

CI, under the address sanitizer.

## How it showed

`FailedAllocation.LeavesAnEventLoopAbleToCarryNewStreams` read freed memory in `OutboundSession::on_queue_changed`.

## Cause

The session keeps the stream that an ack has changed until the ack is done. An exception in between left that pointer, and the stream was then closed.
The [record of arrivals](stream-failed-while-it-awaited-its-turn.md) added an allocation there.

## Fix

It keeps the stream's binding, and looks that up.

## Cost

One look-up for each stream in an ack.

## Test

That test, under the sanitizer. It failed 24 of 24 runs before, and none of 24 after.

## Tried and failed

Nothing.
