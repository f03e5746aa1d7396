# A restarted rank summed its first round with a later one

## Found by

The tester of the suspects, and then that of the quorum's fixes.

## How it showed

Both ranks got a sum of two rounds with no error (`groups/restarted-rank-sums-its-first-round-with-a-later-one`, `groups/restarted-late-rank-sums-its-first-round-with-a-later-one`).

## Cause

Without a generation, a process that had replaced another met whichever group the others had open.

## Fix

Every process counts its groups from its first, and a replacement that is behind fails with `peer_restarted`. Once a group of that name and list has joined, a replacement
is refused for good and fails the others' group too, so that retrying cannot carry it into a later round.

**Still open:** ranks that open a new endpoint for each round (`groups/new-endpoint-for-each-round-hides-a-restart`). Each of their groups is its endpoint's first, so
nothing counts them. Keeping the count for the whole process has not been tried.

## Cost

Ranks that restart must state a generation. `groups/restarted-rank-never-catches-up-with-one-that-retries` now does, since without one it makes the same calls as the second script above.

## Test

`ReusedNames.NeverMeetARankThatHasRestartedAfterARound` and `ReusedNames.MeetARestartedRankOnlyOnceItHasMadeAsManyAsWereGivenUp`.

## Tried and failed

Refusing only once some rank had been met left the late rank's wrong sum. It also failed retries of a first join for ever (`groups/restart-before-the-first-join-fails-every-retry`).
