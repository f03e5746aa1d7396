# `recv` overwrote a finished file, as if it were garbage

## Found by

The testers of known bugs and of the operator's tools.

## How it showed

`transfer/old-name-overwrites-a-finished-transfer` and `restored-states-let-recv-overwrite-an-edit`: a later version, or the user's edit,
was replaced, and both ends exited 0.

## Cause

Only the state folder said that the output was unfinished. That record outlived the transfer, in a backup or under another name.

## Fix

The output itself bears a random token until its transfer ends or another writes it. Only that mark lets `recv` replace anything but zeros,
and a file that has lost it keeps its zeros too. Zeros between right bytes are now filled in place, so the holes of a power cut need no
mark.

## Cost

Two more syncs for each file. Without extended attributes, or for a transfer that an earlier release began, the user must cut off any
garbage other than zeros.

## Test

Those scripts, and five tests of marks in `tests/system/transfer/test_resuming.py`.

## Tried and failed

Nothing. Two cases cannot be decided. An edit near the end of an unfinished output leaves just the files that a power cut can, so it is
replaced, and a copy is kept. Garbage beside a lost state cannot be told from acknowledged bytes of another version, so it is refused.
