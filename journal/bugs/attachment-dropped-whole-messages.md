# A ready watch had no message

## Found by

The tester of streams.

## How it showed

A sender reopened, and a message that a selector had reported was gone (`durable/ready-watch-has-no-message`).

## Cause

Each attachment dropped all that the application had not received.

## Fix

Whole messages stay, and the Answer gives their end.

## Cost

A restarted sender must repeat those messages too, or the stream fails with `diverged`.

## Test

`SavedPosition.OfAReceiverIncludesTheMessagesThatWaitThere`.

## Tried and failed

Nothing.
