# A restarted sender could not repeat its steps

## Found by

The tester of streams.

## How it showed

It failed with `aborted` if it kept a few messages in flight, or if the receiver had restarted too
(`durable/pipelined-sender-cannot-repeat-its-steps`, `durable/repeated-steps-fail-after-both-restart`).

## Cause

The receiver looked only for a commit at exactly the queue's end, and kept its commits only in memory.

## Fix

It gives the last commit within the queue, and the sender keeps the ends of unverified messages to check it. The commits
are saved in the same write as the cursor.

## Cost

A state file grows to at most 1 MiB.

## Test

`Replay.IsAcknowledgedAtTheLastSavedPlace*`, `Waits.OfASenderThatFlushesEachStepEndAfterBothRestart` and
`CursorFileTest.*`.

## Tried and failed

Nothing.
