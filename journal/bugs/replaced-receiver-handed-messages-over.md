# A replaced receiver handed over messages that its successor had acknowledged

## Found by

The tester of known bugs that had no test.

## How it showed

A frozen receiver woke after a failover, and handed over the messages in its socket, in 37 of 37 failovers
(`durable/woken-receiver-hands-over-acknowledged-messages`). One that was only cut off did the same with its backlog
(`durable/replaced-receiver-hands-over-its-backlog`).

## Cause

`Inbox::receive` never looked at the lease. That was judged only at an admission, and only a freeze ended it. It also ran on the monotonic
clock, which stops while a host is suspended.

## Fix

[The lease](../fencing-by-ages.md#the-argument) runs from the last stamp that the sender echoed, and is read from `CLOCK_BOOTTIME` in the very call
that hands a message over. The stamps replace the counts of wakes. A sender that is reopened toward another address waits out the old
receiver's lease too.

## Cost

A backlog waits while its sender is away. A stream with rare heartbeats needs one more round trip for its first message. An `EventLoop` that
was polled once in 3.2 s never held a lease, so `poll()` now asks to be called for 50 ms after such a gap.

## Test

`HandOverLease.*` and `EverySuccession.*`. The fault search now judges each hand-over.

## Tried and failed

A sender could add the time for which it has held a stamp, which would spare that round trip. That would rest the receiver's safety on the
sender's clock, so it was not built.
