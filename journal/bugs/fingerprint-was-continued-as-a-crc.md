# A sender's own fingerprint was continued as a CRC

## Found by

The tester of the tools.

## How it showed

A seekable sender that had served a new replica was restarted toward one from release 0.2, which was further on. It digested its unchanged source
record by record for the seek, and both ends failed with `diverged` (`durable/old-replica-ahead-of-a-seeking-sender-diverges`).

## Cause

A stream with a CRC tells `extend_digest` that its starting cursor holds one. This sender had taken the CRC from its receiver, and its cursor held a
fingerprint. Once the program's digest reached that value, it was continued as a CRC.

## Fix

A value that `extend_digest` has itself computed as a fingerprint is continued as one.

## Cost

None. A program that goes on from the saved fingerprint, and does not read the earlier bytes, still cannot give their CRC.

## Test

`UpgradedDigest.SourceIsMatchedRecordByRecord*`, which failed before.

## Tried and failed

Hiding the starting cursor when the kind changes was dropped. The next run finds the CRC in its state, and cannot tell its cursor from a small CRC.
