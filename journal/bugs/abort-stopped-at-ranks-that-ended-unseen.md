# Without TCP, an abort stopped at ranks that had ended unseen

## Found by

The fixer of the groups' membership, in a random search over endings. No release had it.

## How it showed

Where no TCP passed, 12 of 16 ranks exited without closing the group. One of the rest aborted it. Its living neighbour failed at once, but
the other two ranks went on waiting until `silence`.

## Cause

A failure was told to further ranks only by a rank with no neighbour that answered. Two ranks that heard each other thus told nobody, and the
search across a gap began only once the next rank counted as dead.

## Fix

A rank that has a failure to tell also searches past a next rank that is merely silent.

## Cost

Closing a failed group can take the whole 2 s if several adjacent ranks are silent.

## Test

`Aborts.ReachRanksBeyondThoseThatEndedUnseenWithoutTcp` in tests/sim/groups.

## Tried and failed

Searching past silent ranks in a healthy group was dropped on paper, since in a wide cut every rank would dial every other. So in such a
split group a departure still reaches the far side only at `silence`, as the deaths that split it do.
