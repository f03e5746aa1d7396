# A finished stream took silence for success

## Found by

The tester of known bugs that had no test.

## How it showed

A finished stream was run again after its receiver had lost its disk, across a cut. `finish` succeeded, and the receiver had nothing
(`durable/finish-succeeds-across-a-cut-to-a-wiped-receiver`).

## Cause

A saved end counted as a success once the timeout had passed. The same mistake was in three more places. A finished receiver opened as
finished, a reopened sender's `flush` returned at once, and `finish` succeeded at its deadline before the receiver had heard it
(`durable/receiver-killed-at-the-end-fails-when-run-again`).

## Fix

Each of these now needs the peer's word in this run. The code that finished alone is deleted.

## Cost

A finished end that is run again alone fails with `peer_silent`.

## Test

`EveryCut.*`, `Restart.Finished*`, `SavedEnd.*`, `SavedPosition.EndsAFlush*` and `SenderWaits.FinishOutlasts*`.
