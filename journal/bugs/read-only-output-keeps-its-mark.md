# An output that was made read-only failed at its end

## Found by

The tester of the fixes to file transfers.

## How it showed

`transfer/output-made-read-only-fails-at-its-end`: every byte arrived, and both ends exited 1.

## Cause

Removing an extended attribute takes the permission to write, whatever the descriptor allows.

## Fix

If it is refused, `recv` gives the owner that permission, removes the mark, and puts the mode back.

## Cost

A kill between those calls leaves the file writable by its owner. An output that was also given to another user still fails with `storage`.

## Test

That script.

## Tried and failed

Nothing. Leaving the mark was not taken, since a restored state could then replace later edits.
