# A flush succeeded for messages that a request to seek had dropped

## Found by

The tester of the core, by reading the code.

## How it showed

A program queued messages, and read `queued()` just after the stream had asked for a seek. The stream then failed, and the wait for that place
succeeded, though none of those messages had been checked or sent.

## Cause

The request drops the queue, so `queued()` fell back to a place that was acknowledged long before. A pending request makes a wait return false, but a
failure ends the request.

## Fix

`Sender::queued()` keeps the dropped messages until the seek is answered, as it already did after a failure.

## Cost

None.

## Test

`SenderWaits.APlaceThatIsReadWhileASeekIsRequested*`, which failed before.

## Tried and failed

Nothing.
