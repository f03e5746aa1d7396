# A `recv` that only confirmed an output wrote all of it again

## Found by

The tester of the operator's tools.

## How it showed

An edit between the comparison and the write was undone, and both ends exited 0 (`transfer/confirming-recv-undoes-an-edit`). In a shared folder, where the output is the
source, both ends failed (`transfer/output-that-is-the-source-fails-its-send`). A disk error during such a write spoiled a whole, sparse output (`transfer/confirming-recv-spoils-a-sparse-output`). Release 0.4 had none of these faults.

## Cause

Equal bytes were written again, since after a disk error the cache may hold them although the disk does not.

## Fix

Without a claim, `recv` reads those bytes past the cache, and writes them only if the disk lacks them.

## Test

All three scripts. Those about disk errors pass unchanged.

## Cost

Such an output is read from the disk up to three times, in place of being written once.

## Tried and failed

The first fix dropped the whole file's cache at each piece, and so the only right copy of later pieces (`transfer/disk-error-and-a-lost-state-cannot-resume`).
