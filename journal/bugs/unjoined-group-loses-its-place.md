# A group joined a late rank's earlier one of its name

## Found by

The tester of the clients.

## How it showed

Two ranks made a group of one name for each round, and skipped a round whose sum was slow. One rank was late for a round. The other's next
group joined the late one, and both got a sum of two rounds with no error (`groups/next-group-of-a-name-joins-a-late-ranks-earlier-one`).

## Cause

A new group dropped the goodbye of a predecessor that had not joined.

## Fix

Such a group now keeps its place until it has met one group of that name at each neighbour, in both directions. Later ones wait in their
order, also once they are closed themselves. A group that hears the goodbye from a third rank still meets the one that said it.

The join's data streams carry no farewell before they have opened. An abort waits for the other end, and could fail the next group's. A receiver's
did so in 1% of the rounds after a skipped one (`groups/next-group-of-a-name-fails-after-a-late-rank`).

At first the place expired unnoticed at the timeout, and the rounds were shifted from then on (`groups/rank-later-than-the-timeout-sums-two-rounds`).
The endpoint now remembers the name and the ranks that never came, and no later group of that name meets one of them. It does the same when a
group without that rank takes the name (`groups/group-without-a-late-rank-gives-up-its-place`).

A join that failed by a timeout, a death or a restart at first left no trace, so the next group of its name met a late rank's earlier one
(`groups/group-made-again-after-a-timeout-sums-two-rounds`). It cannot keep its place, since a new process knows nothing of the groups that it has missed.
So it loses the place at once, toward each neighbour that it has not met. A group that fails after its join needs neither, since every rank has made it.

A new endpoint counts from one. If one rank is started again for round 2 while another comes late for round 1, each makes the first group of that name, and
they meet. The calls and packets are those of any job's start, so only the name can tell the rounds apart.

## Cost

A program that closes groups and makes them again under one name, until a rank has started, now fails that rank's first groups. If that takes
longer than the timeout, it needs a new name or endpoint. A rank that makes one group in each start, and restarts more slowly than the other
tries, never catches up (`groups/restarted-rank-never-catches-up-with-one-that-retries`). That is **still open**. Each such process looks like a
rank that is late for its first round, whose sum would be wrong if it were let in. The program works if it keeps waiting in its first group.

A program that tries a failed join again, under the same name and on the same endpoint, now fails at once with "use another name". It makes the same calls as one
that has gone on to its next round, so both must work or both must fail. The manual has always asked for a new name after a failure.

## Test

`ReusedNames.MeetInTheirOrderThoughSomeAreClosedBeforeTheyHaveJoined`, with 2 to 12 ranks, loss and cuts. Without the fix, 105 of its 120
seeds fail. With it, 4,500 passed. `ReusedNames.MeetNoRankThatWasLaterThanTheTimeout` has the expiry, and
`ReusedNames.MeetNoLateRankThatAFailedJoinHasMissed` the failed join.

## Tried and failed

Giving the place up whenever the next group has other members let a late rank meet the one after that.

These were dropped on paper. Keeping a place for ever leaks streams toward a rank that has died. Only keeping the goodbye deadlocks two ranks that have both closed the group, since neither listens.
Numbering a name's groups never lets a restarted rank meet the others. Counting only those that have not joined gives wrong sums again
if a join ends on one rank alone.
