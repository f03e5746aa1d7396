# The last news of a stream's end died with its session

## Found by

The tester of the core.

## How it showed

One end closed during a cut of 11 s, once its part in the stream's end was done. The other failed with `peer_silent`, long after the repair
(`durable/closed-senders-confirmation-dies-with-its-session`, `streams/closed-receivers-commit-dies-with-its-session`).

## Cause

A closed end's last news is tied to its binding, and the responder forgot the session after 10 s of silence.

## Fix

A session is kept while a stream's end has arrived in it and its commit is unconfirmed. After an ephemeral receiver has closed, it is kept for that
stream's timeout, up to 60 s.

## Cost

The session of a sender that dies just then stays that much longer.

## Test

`FinishedSender.ConfirmsTheEndAfterALongCut*` and `Waits.ForACommitEndThoughTheReceiverClosedDuringALongCut`, which failed before.

## Tried and failed

Letting the closed sender repeat an Offer was dropped, since that could attach it to a later stream's receiver.

So a receiver that restarts after its sender has closed **still** hears no confirmation, and its commit of the end fails with `peer_silent` though all was delivered
(`durable/closed-sender-cannot-confirm-to-a-restarted-receiver`). It needs an epoch of its own, which a closed sender can no longer save.

Adding the Offer to the last words was then tried, and that script passed. It was not kept, for what the code shows. An open sender confirms only after an Answer with its own end. A closed
one sends its Progress unchecked, and a receiver takes that by its count of messages alone. So the receiver of a later stream could take the old stream's end for its own.
A safe fix needs a new frame, which attaches nothing and counts only at a receiver that has committed that very end. That change to the wire was not tried.
