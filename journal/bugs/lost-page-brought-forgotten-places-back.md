# A lost page of a state file brought forgotten places back

## Found by

A reading of `CursorFile`.

## How it showed

Only in a test. After a save of several pages had been torn, the history held places of a run that the stream had left.
They could have acknowledged a repeated message that the receiver does not hold.

## Cause

A history forgets by saving an earlier place. If the page with that place was lost and a later one was not, nothing was forgotten.

## Fix

The history starts afresh after a missing page.

## Cost

After such a torn save, the places before the missing page are gone. A sender that repeats its messages cannot have a flush acknowledged by them.

## Test

`CursorFileTest.RecallsNoForgottenPlaceIfThePageThatForgotItIsLost`.
