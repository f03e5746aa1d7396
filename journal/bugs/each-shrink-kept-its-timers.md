# Each shrink kept its timers until their deadlines

## Found by

The tester of the changes to groups, as a lead.

## How it showed

A process grew by 1.7 KB for each `shrink`. Three ranks in one process had grown by 16 MB after 3,000.

## Cause

`DeadlineTimer` was built on `call_at`, which cannot be withdrawn. Each deadline that it had dropped stayed in the core until it was due. A change asks for its `timeout` about six times, so with no limit that memory never came back.

## Fix

It now owns one of the core's own timers, which goes with it. About 330 bytes for each change remain for 60 s, for senders that have not heard of a receiver's close.

## Test

`DeadlineTimers.KeepNothingForDeadlinesThatTheyHaveDropped`.

## Cost

None. Setting a timer no longer allocates.
