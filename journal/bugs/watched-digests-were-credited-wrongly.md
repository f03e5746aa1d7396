# Watched digests were credited to the wrong sender, or to none

## Found by

A tester.

## How it showed

One file's digest passed a changed neighbour's cursor on its way, and the receiver got half of each version. A neighbour's request to seek, or 131,072 other digests, made the library forget a right one. A seekable stream from before release 0.3 could not answer a seek at all.

## Cause

The endpoint watched all digests, and guessed whose source each was of.

## Fix

The watching is gone. The program passes the bytes to the sender's `show_source`, which also knows where an old stream's CRC ends.

## Test

`Resuming.TakesNo*`, `Resuming.IsUndisturbed*`, `durable/longer-digest-vouches-for-a-changed-neighbour`, `durable/neighbours-seek-request-voids-the-digests`, `durable/many-checksums-void-a-running-digest` and `durable/upgraded-seek-diverges*`.

## Cost

A program of release 0.6 that showed its source by `extend_digest` must change that call.
