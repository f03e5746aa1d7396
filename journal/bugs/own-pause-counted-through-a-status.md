# A sender's own pause counted as its receiver's silence

## Found by

The tester of the core.

## How it showed

A sender was paused for longer than its own timeout, and its receiver committed meanwhile. It failed with `peer_silent` as it woke
(`streams/own-pause-counts-through-a-status`).

## Cause

A Status says for how long the receiver has not heard the sender, by the receiver's clock. The sender took all of that for a cut.

## Fix

The sender keeps the latest time at which it is known to have been heard, on the clock that stands still in a freeze. A Status can only move that forward.

## Cost

None.

## Test

`VisibleFailure.OwnPauseDoesNotCountThough*`, which failed before.

## Tried and failed

Nothing.
