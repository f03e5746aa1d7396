# A state folder with a new inode number was taken for a copy

## Found by

A tester.

## How it showed

A sender restarted on an overlay that had been mounted again, and failed with `fenced`. So did one whose sandbox had hidden the folder's time of birth in only one run.

## Cause

The folder's name was computed afresh from its inode number and its time of birth.

## Fix

The lock file keeps the first name. It holds while the inode is the same and a time is unknown, or while the folder and the lock file both have their times of birth, and that file's times have not been set. Our first fix compared only the folder's time. A tester showed that folders made by one `mkdir` share it, so a copy passed (`durable/copy-in-a-folder-of-the-same-tick-passes-for-the-original`).

## Test

`FolderDisk.FolderKeepsItsNameWhenItsInode*` and `durable/own-folder-with-new-inode-numbers-is-fenced`.

## Cost

None.
