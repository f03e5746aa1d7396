# A flush succeeded for messages that were known to be lost

## Found by

The tester of streams.

## How it showed

The receiver returned empty and died again, and `flush` returned true (`durable/flush-succeeds-for-messages-known-lost`). A
model also showed that an earlier cursor that was never delivered counted as acknowledged.

## Cause

`acknowledged()` went back only in `seek()`. At opening, any `resume_from` before the saved cursor was shown.

## Fix

It goes back as soon as an Answer shows the loss. At opening it shows an earlier cursor only if the saved history has
it, or does not reach back so far. It shows nothing toward another receiver, or while the cursor is in doubt.

## Cost

A program that took its starting place from `acknowledged()` must take it from `queued()`, as the manual says.

## Test

`SavedPosition.IsNotShownOnceItIsKnownToBeLost` and `SavedPosition.ThatWasNeverDeliveredIsNotShownAsAcknowledged`.

## Tried and failed

Nothing.
