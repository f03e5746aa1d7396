# The last third of a state file was not read

## Found by

The tester of the core.

## How it showed

A stream that began under release 0.2 had acknowledged 14,010 messages. After both ends restarted, number 10,621 was handed over
again, with no error (`durable/upgraded-stream-forgets-its-last-commits`).

## Cause

The ring of such a stream had grown to 1.5 MiB for its tails, and the state folder still stopped reading at a limit of its own, of 1 MiB.
The simulated disk has no such limit.

## Fix

Both use one constant. Files that were written meanwhile are whole.

## Cost

None.

## Test

`FolderDisk.ReadsEveryPageOfAStateFile`.

## Tried and failed

Nothing.
