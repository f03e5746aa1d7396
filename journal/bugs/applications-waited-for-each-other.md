# Applications that waited for each other showed as flowing for ever

## Found by

The tester of streams.

## How it showed

Two workers each sent over 2 GiB before receiving, or a sender flushed each message to a receiver that committed every
fourth (`core/bursts-over-2-gib-each-way-deadlock`, `core/flush-against-commit-per-burst-hangs`).

## Cause

No end knew that the other's application was blocked.

## Fix

Blocking calls tell their stream. A Status says that the receiver is blocked with messages uncommitted, and carries a
token around a ring of blocked senders. Such a wait shows as a stall, with its cause. It fails at the timeout only if a
sender in the ring has filled its grown queue of 2 GiB. A stream whose application has once acted from another thread
during such a wait is left alone.

## Cost

A healthy program with a second thread or a deadline can show as stalled during such a wait. Waits in a selector or an
event loop are not detected, since they do not show that the application is idle.

## Test

`Flushing.*` and `WorkerRing.*`.

## Tried and failed

Failing every such wait at the timeout failed healthy programs, as the tester of these changes showed: one with a slow
worker thread, one that commits on a timer, and one that flushes in the background. Growing the queue without limit
would let a slow pipeline use all memory.
