# Lost copies of delivered messages failed a healthy stream

## Found by

The tester of streams.

## How it showed

After a pause of the receiver, 7 or 8 of 8 idle streams stalled for good (`streams/idle-stream-fails-after-a-pause`). A
durable sender also failed after a long burst of small messages had arrived
(`durable/long-burst-of-small-messages-fails-after-arriving`).

## Cause

Every lost packet counted toward the 32 that mark a path as blocked, even if the receiver had its message. Such copies
were also sent again until the commit. The receiver rejects them once its application is 32,768 messages further, so
they were lost for ever.

## Fix

A fragment of a message that was committed or handed over counts as received, and is not sent again.

## Cost

None.

## Test

`SentMessages.*`.

## Tried and failed

Nothing.
