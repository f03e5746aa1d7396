# A disk that hung at the start of `send` or `recv` never showed

## Found by

The tester of the operator's tools.

## How it showed

With the source, the output or a state folder on a dead file server, the command waited for ever and printed nothing:
`transfer/disk-that-hangs-at-the-start-never-shows`.

## Cause

The watchdog covered reads, writes and syncs, but not opening a file, making the state folder, resolving paths or
reading the key.

## Fix

Each of those is a `DiskCall`. Only the wait for a lease is exempt.

## Cost

None.

## Test

`transfer.disk-that-hangs-at-the-start-never-shows`, which failed before.

## Tried and failed

Nothing.
