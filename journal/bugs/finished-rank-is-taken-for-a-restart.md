# A finished rank was taken for a restarted one

## Found by

The tester of the groups' fixes.

## How it showed

A rank exited without closing its group, and its next program opened the same port. The ranks that were still working failed
with `peer_restarted`, although none needed it.

## Cause

Any stream that met another process failed the group.

## Fix

Another process at a rank's address proves only that the rank has ended. That is now a death, with the code `peer_restarted`.
If another process sends as a rank, the rank's neighbours send it a probe. An acknowledgement shows two live processes, which fails
the group at once. The newcomer is refused only if the group fails for a restart, and otherwise waits for the others' next group.

## Cost

A restart no longer fails ranks that do not need the restarted one. A replacement at another address, for a rank that is frozen or
unwitnessed, is noticed after 1.5 s.

## Test

`FinishedRanks.MayRunTheirNextProgramOnTheSamePort` in tests/sim/groups, and
tests/reproducers/groups/next-program-of-a-finished-rank-fails-the-rest.sh.

## Tried and failed

A goodbye from an exit handler was dropped on paper. It misses `_exit`, and would run before handlers that still need the group.
