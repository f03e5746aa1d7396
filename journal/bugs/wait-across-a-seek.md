# A flush succeeded for messages that a seek had dropped

## Found by

The tester of streams.

## How it showed

A seekable sender waited in `flush` or `finish` while its callback answered a seek. The call returned true, although the
receiver had 4 of 15 messages (`durable/flush-and-finish-succeed-after-a-seek`). A flush also waited for messages that
another thread queued later (`streams/flush-waits-for-later-messages`).

## Cause

The wait held a reference to the last queued cursor, which `send` and `seek` move. A wait also learned of a seek only
from the request, which is gone once it is answered. So a blocked `send` could queue its message at the new position,
and a watch could miss the seek.

## Fix

A wait copies the cursor. Seeks are counted, and `send`, `flush`, `finish`, `wait_acknowledged` and `watch_acknowledged`
end when the count changes.

## Cost

None.

## Test

`SenderWaits.*AcrossASeek` and `SenderWaits.FlushIgnoresLaterMessages`.

## Tried and failed

Nothing.
