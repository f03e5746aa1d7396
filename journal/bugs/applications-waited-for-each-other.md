# Applications that waited for each other showed as flowing for ever

## Found by

The tester of streams.

## How it showed

Two workers each sent over 2 GiB before receiving, or a sender flushed each message to a receiver that committed every
fourth (`streams/bursts-over-2-gib-each-way-deadlock`, `streams/flush-against-commit-per-burst-hangs`).

## Cause

No end knew that the other's application was blocked.

## Fix

Blocking calls tell their stream. A Status says that the receiver is blocked with messages uncommitted, and carries a
token around a ring of blocked senders. Such a wait shows as a stall, with its cause. It fails at the timeout only if a
sender in the ring has filled its grown queue of 2 GiB. A stream whose application has once acted from another thread
during such a wait is left alone.

That left most such waits stalled for ever, and those in a selector flowing (`streams/flush-against-whole-bursts-never-fails`,
`bindings/aio-flush-against-whole-bursts-shows-flowing`). A watch that is not ready now counts as a blocked call. A blocked call
also looks at the process's other threads in `/proc`, and the token carries for how long every process on its way is sure to do
nothing. A wait that nothing can end fails at the timeout. Since such a token is never wrong, it may pass through any blocked
stream, so it also finds a receiver that waits on the wrong stream, and a reply that is flushed before its request is committed.

## Cost

A healthy program with a second thread or a deadline can show as stalled during such a wait.
A sender that has been blocked for 0.4 s reads `/proc` up to ten times a second.

A wait beside a thread that is awake, or in a selector, still only stalls: it is the same as a healthy one until the
program acts. An event loop makes no call that waits, so its program must declare most waits.

## Test

`Flushing.*`, `WorkerRing.*`, `Deadlock.*`, `WatchedWaits.*` and `test_deadlock.py`.

## Tried and failed

At first only the callbacks of the blocked stream's own endpoint counted. The tester of this fix failed a program that commits in
another endpoint's (`streams/callback-of-a-second-endpoint-is-taken-for-a-deadlock`).

Failing every such wait at the timeout failed healthy programs, as the tester of these changes showed: one with a slow
worker thread, one that commits on a timer, and one that flushes in the background. Growing the queue without limit
would let a slow pipeline use all memory.
