# Buffers were sent after they had been given back

## Found by

The tester of streams.

## How it showed

A finished sender ran again, was told that its messages were acknowledged, and reused their buffers. A receiver that had
lost its state was then handed their new contents (`durable/acknowledged-buffer-is-sent-again`).

## Cause

A saved end acknowledged the queue without releasing it.

## Fix

Nothing is acknowledged until a receiver confirms it or the sender finishes alone, which releases the queue.

## Cost

None.

## Test

`SavedEnd.AcknowledgesNoBufferThatMayYetBeSent`.

## Tried and failed

Nothing.
