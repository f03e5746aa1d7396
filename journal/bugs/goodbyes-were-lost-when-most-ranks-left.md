# Goodbyes were lost when most ranks left together

## Found by

The tester of the clients.

## How it showed

Of 70 ranks, 69 closed the group and exited. The last one's receive from any source failed only at `silence`, and blamed a firewall.
In smaller groups, ranks that had left in order were called dead. Between the few ranks that were left, an abort took up to 21 s, and
a kill showed only at the timeout.

## Cause

A rank left once its neighbours had its goodbye, even if they were leaving too or there were none. What it knew of earlier
departures went with it. The ranks that stayed then looked for each other one rank every 250 ms, and stopped at the first rank that
was sought and silent.

## Fix

A rank leaves only once a rank that is still a member has read its goodbye, or all are known to have left. Ranks that are both leaving
go on exchanging notices. One with no neighbour left dials those that it has no news of, and a rank listens for all others as soon as
the one next to it is gone or silent. A failure is spread in the same way. The search across a gap grows ninefold with each step, and
passes silent ranks.

## Cost

When all ranks close together, the slowest took 9 ms instead of 5 with 8 ranks, and 35 ms instead of 20 with 24, on three cores. It
takes up to 1 s more if ranks have ended unseen, within the old limit of 2 s.

## Test

`Departures.OfMostRanks*` and `Aborts.*` in tests/sim/groups, and
tests/reproducers/groups/goodbyes-are-lost-when-most-ranks-leave-together.sh. `Departures.OfAllRanksTogetherKeepNoneWaiting` guards the cost.

## Tried and failed

Counting a rank as gone when its TCP port refuses was dropped on paper. A firewall before a paused rank refuses in the same way, and
the error would still not be `aborted`. Where no TCP passes, an abort is still lost if that rank ends without closing the group, before it has
found all its neighbours silent.
