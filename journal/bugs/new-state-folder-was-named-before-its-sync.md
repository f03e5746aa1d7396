# A new state folder was named before it was synced

## Found by

A tester.

## How it showed

A sender lost power before its first save, and was fenced on its own disk at every later start.

## Cause

Its first Offer named the folder by its time of birth, but the folder was synced only at the first write.

## Fix

The read of a missing state file syncs the folder too.

## Test

`durable/early-power-cut-fences-a-sender-on-its-own-disk`.

## Cost

A new folder's first opening waits for those syncs.
