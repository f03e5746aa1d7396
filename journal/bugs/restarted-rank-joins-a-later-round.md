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

The count first belonged to the endpoint, so ranks that opened one for each round still mixed their rounds (`groups/new-endpoint-for-each-round-hides-a-restart`).
A process now hands its counts on to its later endpoints of the same key, and their ids share 44 random bits, by which peers tell a new endpoint from a new process.
The rank is part of what is counted, so one process can still hold several.

## Cost

Ranks that restart must state a generation, and so must a process that meets one fresh process after another under one list and key. `groups/restarted-rank-never-catches-up-with-one-that-retries` now does, since without one it makes the same calls as the second script above.

## Test

`ReusedNames.NeverMeetARankThatHasRestartedAfterARound` and `ReusedNames.MeetARestartedRankOnlyOnceItHasMadeAsManyAsWereGivenUp`.
For new endpoints, `NewEndpoints.DoNotHideThatARankHasMissedARound` and the script.

## Tried and failed

Refusing only once some rank had been met left the late rank's wrong sum. It also failed retries of a first join for ever (`groups/restart-before-the-first-join-fails-every-retry`).
