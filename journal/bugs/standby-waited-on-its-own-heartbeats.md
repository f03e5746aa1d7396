# A standby waited for ever on its own heartbeats

## Found by

The fault search, at seeds 5089716 and 5141758.

## How it showed

Two senders were alive at once, and the only receiver was older than their last. None of the three ever attached or failed.

## Cause

The senders took turns at the receiver, which said each time that it was saving. That ended the silence which a standby must wait out.

## Fix

That wait counts only the heartbeats of a peer that has attached.

## Cost

A holder that takes over half the timeout to save its epoch can be replaced by a standby.

## Test

`Succession.StandbyTakesOverThoughTwoSendersKeepItBusy`.

## Tried and failed

Nothing.
