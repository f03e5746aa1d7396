# A failed allocation left a burst's backlog wrong

## Found by

The test that fails each allocation in turn, in one run under the address sanitizer.

## How it showed

The assertion that a stream removes no more bytes from its burst than are there failed. Without assertions, the backlog
would go negative on an `EventLoop` that carries new streams.

## Cause

`BurstAccount` noted its new backlog before it told the tracker, whose learner allocates when it records a pause. If
that failed, the stream later removed bytes that had never been added. It takes a pause, so it showed only now and then.

## Fix

After an exception, the account removes exactly what the tracker holds for it, and its stream counts toward no burst
until it has drained.

## Cost

None.

## Test

`BurstAccountWithoutMemory.CountsWhatTheTrackerCounts`, which forces the pause, and failed before.

## Tried and failed

Nothing.
