# Short pieces of messages hid blocked data

## Found by

A new test of the NCCL plugin.

## How it showed

With only large packets dropped, requests failed after 6 to 22 s for a `silence` of 6 s.

## Cause

Any arrival ended a stream's run of losses. Lost data is cut into packets anew, which keeps leaving short pieces that pass. The plugin also took those for progress when it worked out how long a stalled stream had been blocked.

## Fix

While lost data waits to be sent again, only an arrival as large as the last loss ends the run. The plugin asks the stream how long it has been blocked, in place of a guess of its own.

## Test

`BlockedData.IsNotHiddenByItsOwnShortPieces` and `OneEnd.FailsAtTheSilenceThoughTheShortEndsOfItsSlicesPass`.

## Cost

One comparison for each acknowledged run of packets.
