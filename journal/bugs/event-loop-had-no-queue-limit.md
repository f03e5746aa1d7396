# An event loop's senders had no queue limit

## Found by

The tester of the runtime.

## How it showed

A sender queued 8 GiB for a receiver that took nothing (`endpoints/event-loops-sender-has-no-queue-limit`).

## Cause

The limit lay in `Sender::send`, which can block. `SendStream::send` cannot, and accepted everything.

## Fix

It keeps the same account as a `Sender`, and refuses a message beyond `SenderOptions::queue_limit`. The default of 4 GiB is
twice the most that a `Sender` holds. As there, bytes without an owner do not count, since they take none of the stream's memory.

## Cost

A program that means to own more than 4 GiB in one stream must raise the limit.

## Test

`LongCallsOnALoop.ASenderRefusesToOwnMoreThanItsQueueLimit`. The script's payload had no owner, so a `Sender` would have
queued it without end too. It now has one.

## Tried and failed

Nothing.
