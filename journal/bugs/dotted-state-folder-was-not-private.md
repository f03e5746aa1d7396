# A state folder whose name ended in a dot was not private

## Found by

The tester of the tools.

## How it showed

`--state folder/.` made the folder with the umask's mode, and not 700.

## Cause

The folder was taken for the parent of `.`, and parents are left to the umask.

## Fix

Dots at the end of the path are dropped first.

## Cost

None.

## Test

`FolderDisk.IsPrivateWhateverTheUmask`, which failed before.

## Tried and failed

Nothing.
