# A repeated message of gigabytes silenced its endpoint

## Found by

The tester of the runtime.

## How it showed

A durable sender restarted and queued a delivered message of 4 GB again. Its endpoint answered nobody meanwhile
(`endpoints/repeated-large-message-silences-the-endpoint`).

## Cause

A message that is checked and not sent was digested in one piece, within `send` or on the receiver's answer.

## Fix

`SendQueue` notes how far the digest is due, and a timer does 4 MiB of it in each pass, for all streams together. Meanwhile
the stream sends nothing new, its messages count toward the queue limit, and a sender that may need no receiver does not
time out.

## Cost

A difference in a repeated message of over 32 KiB shows a pass later, and no longer within `send`.

## Test

`LongReplay.*`.

## Tried and failed

Nothing.
