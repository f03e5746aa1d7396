# A state folder with a new inode number was taken for a copy

## Found by

A tester.

## How it showed

A sender restarted on an overlay that had been mounted again, and failed with `fenced`. So did one whose sandbox had hidden the folder's time of birth in only one run.

## Cause

The folder's name was computed afresh from its inode number and its time of birth.

## Fix

The lock file keeps the first name. It holds while the time of birth is the same to the nanosecond, or the inode is and a time is unknown.

## Test

`FolderDisk.FolderKeepsItsNameWhenItsInode*` and `durable/own-folder-with-new-inode-numbers-is-fenced`.

## Cost

A copy that keeps the folder's time of birth to the nanosecond now passes for a clone of the disk.
