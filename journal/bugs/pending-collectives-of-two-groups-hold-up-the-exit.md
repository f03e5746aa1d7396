# Pending collectives of two groups hold up the exit

## Found by

The tester of the release of storages: `torch/torch-daemon-threads-in-two-groups-hold-up-the-exit`.

## How it showed

Each rank ended while a daemon thread had a collective pending, in a different group. Both waited out the groups' timeout, where Gloo exits in 1 s.

## Cause

From reading the code, a rank waits for all its unfinished collectives before it closes any group.

## Fix

None. The bug is **still open**.

## Cost

None.

## Test

That script, which is expected to fail.

## Tried and failed

Nothing was tried.
