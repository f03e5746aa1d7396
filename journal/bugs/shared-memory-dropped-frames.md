# Shared memory dropped heartbeats

## Found by

The tester of the runtime.

## How it showed

Thousands of 25,000 idle streams showed `stalled`.

## Cause

Frames that did not fit the ring were dropped, and their retries overflowed it again.

## Fix

A session holds them back in order, and the writer is woken when there is room.

## Cost

Up to 16 MB for a session whose peer is paused.

## Test

`LocalSetup.NoFrameIsLostToAFullRing`.

## Tried and failed

Nothing.
