# Two state files doubled the time of a restart

## Found by

The tester of the core. The [arrivals](restored-history-vouched-for-other-bytes.md) had caused it.

## How it showed

A receiver with 400 streams, on a disk that takes 50 ms for a sync, needed 41 s to open them again. 113 senders had failed by then
(`durable/slow-syncs-fail-a-restart-of-many-streams`).

## Cause

Each read of a state file syncs it, and an opening read its two files one after the other.

## Fix

It reads them side by side.

## Cost

None. A disk that serves one sync at a time still takes twice as long as with one file.

## Test

`FolderDisk.ReadsBothOfAReceiversFilesAtOnce`, which failed before.

## Tried and failed

Nothing.
