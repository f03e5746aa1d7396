# Heartbeats swamped a slow thread

## Found by

The tester of the runtime.

## How it showed

After 50 s on one core, a sender had opened 35,000 of 60,000 idle streams.

## Cause

Each stream sent five heartbeats a second, and woke a watchdog at each end. A flow's monitor walked all its streams every
20 ms, and `statistics()` described them all in one hold of the lock.

## Fix

Above 2,048 senders, idle streams rest, and a `SessionWatch` vouches for them. The monitor looks less often at a flow with
many streams, `Endpoint::statistics` serves the network after each 1,024, and the heap of timers has half as many levels.

## Cost

One more field in Progress and in Status. If one end of a resting stream closes or fails, and the packet that says so is
lost, the other end learns of it only at the stream's next heartbeat. That is within 0.3 ms for each of the endpoint's
senders, and within half the timeout. Streams that are not idle still send their own heartbeats.

## Test

tests/sim/protocol/resting_test.cpp.

## Tried and failed

Waking each resting stream's watchdog when the session fell silent took so long on a busy core that the peer found this end
silent in turn. The streams now change their state without a timer.
