# A restarted sender was blamed for its receiver's delay

## Found by

The tester of the core.

## How it showed

A durable sender restarted while whole messages waited unread at its receiver. It queued the first again and flushed. If
the receiving application was busy for the timeout, both ends failed with `aborted`
(`durable/restarted-sender-fails-beside-a-slow-receiver`).

## Cause

Since whole messages outlast an attachment, a sender can be short of the receiver's position and yet beyond its commit.
Any wait short of that position counted as the sender's own. And if the receiver then committed all those messages at once,
it remembered no place at which the flush could be checked.

## Fix

Only a wait at or before the receiver's commit is the sender's. The receiver remembers the end of each message that was
waiting when its sender attached.

## Cost

Up to 16,384 such ends are kept, in memory only.

## Test

`Waits.OfARestartedSenderForASlowReceiverFlowAndEndAtEachStep` and `Waits.ForAnOldCommit*`.

## Tried and failed

At first those ends went into the history of commits. The tester of this fix showed that they pushed the commits out
(`durable/one-commit-pushes-the-others-out-of-the-history`).
