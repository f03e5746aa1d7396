# The same bytes in other messages diverged at a commit

## Found by

The fault search, in one of 30,000 seeds.

## How it showed

A seekable sender restarted and split the same bytes differently, but reached the receiver's position after as many messages. Both ends failed with `diverged`.

## Cause

While the last messages were still being digested, it compared the receiver's commit with its own place after that many messages, which had other bytes before it.

## Fix

A seekable sender skips a commit at which it has no boundary, and goes by the receiver's position.

## Cost

None.

## Test

`SavedPosition.OfAReceiverMayFollowACommitAtAnotherBoundary`, which failed before.

## Tried and failed

Nothing.
