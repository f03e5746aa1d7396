# Ending a million calls silenced the endpoint

## Found by

A tester of the limits.

## How it showed

A group with three million queued sums failed. Its endpoint answered nothing for 1.5 to 2 s for each million, and a healthy group with a `silence` of 2 s failed too.

## Cause

One pass of the transport ended every call, and the next ran every completion. Sends, receives and the calls behind a callback's place were treated alike.

## Fix

A group's `Backlog` takes 2,048 such steps in a pass, in order. Closing, `end_calls` and a change wait for it, so that no buffer is in use and `took_effect` has an answer.

## Cost

None is known. A peer's death still takes its posted receives and unmatched messages off their indexes in one pass. For a million receives that is 0.2 s, against 1.8 to 2.4 s before.

## Test

`Backlogs.EndInOrderOverManyPassesAndBeforeTheGroupHasClosed` and `groups/ending-a-million-calls-silences-the-endpoint`.
