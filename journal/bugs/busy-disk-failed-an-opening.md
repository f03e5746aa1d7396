# A busy disk failed the opening of a stream

## Found by

The tester of the core.

## How it showed

With syncs of 50 ms and 1,500 streams saving, `open_receiver` failed with `storage`, while the others flowed (`durable/busy-disk-fails-an-opening`).

## Cause

The time that a read waited behind this endpoint's own writes counted as a hung disk.

## Fix

As for writes, the timeout starts again whenever the oldest job ends.

## Cost

An opening can take longer than its timeout while the disk works.

## Test

`FolderDisk.WaitsBeyondTheTimeoutForAQueueThatMoves`, which failed before.

## Tried and failed

Putting reads first was dropped. A read must still follow its own file's writes, and finding those would take a pass over the whole queue for each opening.
