# A one-way cut or blocked data showed late

## Found by

The tester of streams.

## How it showed

The sender showed `flowing` for 4 to 7 s (`durable/one-way-cut-leaves-the-sender-flowing`, `streams/blocked-data-shows-late`).

## Cause

Any Status counted as an answer, and data counted as blocked only after 32 losses.

## Fix

A Status says how long the receiver has heard nothing, and that counts as silence. After three losses in a row, so does
the time since the first.

## Cost

One to three bytes in each Status.

## Test

`VisibleFailure.OneBlockedMessageShowsWithinASecond` and `VisibleFailure.CommitsOfBufferedMessagesDoNotHideACut`.

## Tried and failed

Nothing.
