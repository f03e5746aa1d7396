# A sender sought back for a receiver that was not seekable

## Found by

The tester of streams.

## How it showed

Both state folders were lost, the sender kept its cursor, and ten messages were handed over again
(`durable/lone-seekable-sender-delivers-twice`).

## Cause

Only the state file's cursor was compared with the receiver's position, and not `resume_from`.

## Fix

A position before `resume_from` is `history_lost` unless both ends are seekable.

## Cost

None.

## Test

`SavedPosition.OfTheApplicationIsNotSoughtBackFromUnlessBothEndsAgree`.

## Tried and failed

Nothing.
