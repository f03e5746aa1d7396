# A flush behind a wiped receiver fails

## Found by

The tester of the operator's tools.

## How it showed

A receiver saved its cursor after step 7, was killed before its commit, and lost its state. Its sender repeated from step 3, and its first flush failed with `aborted`
(`durable/lost-state-after-a-save-fails-a-repeating-sender`). Releases 0.3 and 0.4 do the same.

## Cause

The sender knows the digests up to step 6, and the receiver only that of step 7. Only the bytes of step 7 link them, and the application has not queued those yet.

## Fix

None. An acknowledgement without that link would be a guess.

## Test

That script, which is expected to fail.

## Cost

None.

## Options

Neither was built. The sender could save each message's digest before it sends it, which costs a sync for each message. Or it could save which receiver acknowledged its cursor, and trust a later cursor with that `issuer`.
That holds only until the receiver restarts again.
