# Other users could write the state files

## Found by

The tester of the operator's tools.

## How it showed

Under a umask of 002, the group could write state folders and files (`transfer/state-and-key-are-open-to-other-users`).

## Cause

They were created with the modes 0777 and 0666.

## Fix

They are created with 0700 and 0600. A folder that exists keeps its mode, which is its owner's choice.

## Cost

None.

## Test

`FolderDisk.IsPrivateWhateverTheUmask`.

## Tried and failed

Nothing.
