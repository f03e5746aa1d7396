# An abort was taken for a restart

## Found by

The tester of the core.

## How it showed

An end aborted an ephemeral stream, closed it, and opened its name again, while one packet was lost. The peer failed with `peer_restarted`, and never
got the reason (`streams/abort-is-taken-for-a-restart`).

## Cause

Opening a name dropped the closed stream's last words, so that they could not hit the peer's next stream.

## Fix

Words that only the old peer can accept are kept. A new sender repeats them before each Offer. A new receiver gives its predecessor's failure to
that one's sender.

## Cost

None.

## Test

`ReopenedName.*`.

## Tried and failed

At first a name kept one set of words, so a second attempt that gave up before it met the peer still hid the first abort
(`streams/abort-is-lost-at-a-second-reopening`). Now it keeps the latest that have an addressee, and the latest that have none.
