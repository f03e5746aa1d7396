# A receiver that closed during a long cut never told its sender

## Found by

The tester of the core.

## How it showed

An ephemeral receiver was closed 11 s into a cut. After the repair its sender waited out the timeout, and failed with `peer_silent` in place of `aborted`
(`streams/close-after-a-long-cut-is-never-told`).

## Cause

Closing aborted the stream only while it had a session, which is forgotten after 10 s.

## Fix

It aborts whenever a sender has attached, and so leaves its last words.

## Cost

None.

## Test

`LastWords.OfAReceiverThatClosesEarlyNeedNoSession`, which failed before.

## Tried and failed

Nothing.
