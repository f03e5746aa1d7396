# A stream from state format 1 stayed blind to its own CRC

## Found by

The author of the new digest, who left it open.

## How it showed

Such a stream kept CRC-64/XZ for ever. A restarted sender whose records end in that CRC could repeat other records,
however long after the upgrade, and they were acknowledged.

## Cause

Applications have saved its cursors, and must be able to resume from any of them, so their digest cannot change.

## Fix

The cursors stay as they are. Beside each, the state files and the frames hold a tail: the fingerprint of the bytes since the
upgrade, and their count. Every comparison of two places takes in their tails, if those cover the same bytes. So no lost state
can cause a false `diverged`. A sender without state takes its tail from the receiver's history. At worst a tail starts again.

An application may resume from a cursor that it saved but did not commit, whose tail no state file had
(`durable/upgraded-stream-loses-its-fingerprint`). So each message's place is saved before it is handed over. That takes a file of its own, since
those places would push the commits out of the history.

A receiver that has all its bytes can give its saved place with their fingerprint, which converts its state. `recv` does so
whenever it resumes, so a file is wholly compared by fingerprint.

## Cost

Such a stream computes both digests, and its state file can grow to 1.5 MiB. Each Status is 2 bytes longer.

A receiver with `resume_from` waits for one more sync before each batch of messages, and has a second state file.

## What no fix can reach

The bytes from before the upgrade have only their CRC. Nobody need still have them, and two sources with the same CRC leave the very
same state behind. The same holds for the bytes before an application's cursor once the state folders that held their tail are lost, or
once it lies over 4,096 messages before the last one that was handed over and is no commit. A program's own check with `extend_digest`, and its
`seek()`, also go by the CRC, since they compare with a cursor.

## Test

`UpgradedDigest.*`, and `transfer/upgraded-file-with-own-checksums-passes`.

## Tried and failed

Switching the cursors' digest at the place of the upgrade was worked through and dropped. If both state folders are lost, nobody
knows that place, and a sender that repeats from the start diverges for good. A cursor has too few spare bits to hold it.
