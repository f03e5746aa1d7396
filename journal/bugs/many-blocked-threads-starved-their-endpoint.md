# Many threads that flushed at once starved their endpoint

## Found by

A developer, who repeated the independent checks on a crowded machine. `c-saved-cursor` failed.

## How it showed

400 threads each flushed a stream of their own, and the receiver was slow to commit. The receiver failed 366 of the streams with
`peer_silent` (`streams/many-threads-that-flush-fail-their-streams`). With 200 threads on crowded cores, 4 of 33 storms never ended.

## Cause

A blocked stream looks at all the threads of the process, to learn whether its wait can still end. Each stream kept its own looks to
a fiftieth of the time. So fifty streams could take all of the endpoint's time, and their heartbeats stopped.

## Fix

All looks of a process also share one budget, a tenth of the time. A stream that cannot afford a look takes the other threads for active.

## Cost

If many threads are deadlocked, each on its own stream, their waits may only show as stalls, as they do beside any active thread.

## Test

`OtherThreads.OfManyBlockedStreamsLeaveTheEndpointMostOfItsTime`.

## Tried and failed

Nothing.
