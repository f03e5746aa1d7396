# A second process opened a state folder whose lock file was removed

## Found by

The tester of streams.

## How it showed

After a cleaner removed empty files, two processes used one folder (`durable/cleaned-lock-file-admits-a-second-process`).

## Cause

The only lock was on an empty file.

## Fix

The folder itself is locked too. The file's lock stays, since only that one reaches other hosts on a network file
system.

## Cost

None.

## Test

`FolderDisk.StaysLockedWithoutItsLockFile`.

## Tried and failed

Nothing.
