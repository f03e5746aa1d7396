# Shrinking and growing a group

## The problem

Survivors of a dead rank could go on only through a store, which dies with rank 0. Nothing told them alike who had survived, or whether the last step counted.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who makes the list? | Each rank from its own detector, as `ncclCommShrink` expects, or an agreement | Single-decree Paxos. Lists made alone differ after a second death. |
| How do votes travel? | A star, a tree, or merged states | Merged states over the detector's connections. A star needs 1,023 new handshakes at the leader, and a tree needs repair. Neither was built. Votes go only toward the leader, and the rest follows at the next tick. |
| Are silences part of that state? | Yes or no | No. A deaf rank would accuse everybody. Each rank asks its own detector, where a suspicion can be refuted. |
| When is a collective in doubt settled? | Before it fails, as [planned](ending-a-call.md), or in the change | In the change, by `took_effect`. Otherwise every job's errors would wait for an agreement, which takes `silence` if a rank is frozen. The price is that a program must ask. |
| Which collectives count? | The most that a survivor finished, or the least that all hold | The least that all hold, which also covers a dead rank's successes. If calls differed, only the finished ones count. |
| Does a rank that has withdrawn count toward the quorum? | Yes or no | No, or a healthy group could never drop half of its ranks. Its last message carries any proposal that it accepted. |
| PyTorch's `shrink_group` | Its C++ hook, or two of its Python steps | The steps. After the hook it clones the store, which may be dead, and numbers the ranks by the caller's list. |

PyTorch 2.14's `reconfigure` hands the backend a list and a number, so it opens a group of that generation on the same endpoint and needs no agreement.
It checks no quorum: its first call has no earlier generation, and a program may part its ranks into several groups on purpose.

## What the searches found

One search drives the agreement alone, and finds each of four planted faults. The other plays whole jobs under kills, pauses, partitions, loss and joins.

- In 7 of 4,800 jobs the last ranks waited out their timeout. Paxos had chosen an old proposal with a member that had withdrawn since, and that member never answered for the
  next generation. Withdrawals are now carried over.
- In 2 of 16,000 jobs **both sides went on**. A rank that was frozen within a change woke in a generation that the others had left, saw that one of them had died since, and so had a quorum.
  The guard against that began afresh in each generation, and is now carried over too.
- In 1 of 21,000 more, both ranks of a pair went on: the first alone during a cut, and the second once it saw the first die. A rank that loses its only peer now counts as cut off.

Each of those guards patched one cause: the quorum discounted the dead, and to a rank that sees a death, a peer that voted first looks like one that did not.
We took the rest for impossible, which was wrong. The guards are gone.

## The votes of the dead

Five ranks part 3 to 2. The three go on, and two of them die. The other side sees only those deaths, so it has two of the three living ranks, and
makes a second generation 1 (`Shrink.ASideThatSeesOnlyTheDeaths*`).

| Option | Verdict |
| --- | --- |
| A majority of all ranks | It is safe, but one survivor of two could not go on. |
| That, or all the living | It is not safe. The first side may have finished the job, or may live on in a newcomer (`Shrink.NorDoesItIfOnlyANewcomer*`). |
| A lease: no rank votes without a neighbour that it has lately answered | It clears only neighbours, so one survivor of 32 would be refused. It also needs clocks. |
| Every vote is also written to the TCP connections | A process that is killed with unread data sends a reset, which proves no death. A second death within a change could then go unseen. |
| **A warning to those that a vote leaves out** | Chosen, and the only one that was built. After plain kills nothing is written. |

A death shows as the orderly end of a TCP connection, and TCP delivers in order. So before a rank votes in a ballot that lacks a rank which may live, it writes the
generation's id to its connections with that one. Whoever sees such a connection end *without* the warning knows that the dead rank never voted without it, and *clears* it.
Only the cleared are discounted, and only on the word of a voter of the same ballot. A connection that is made later gets the warnings first, and until then it would end in a reset.

**Why two quorums meet.** A ballot fixes its voters, and needs them all. Suppose that two ballots pass their first phase with disjoint voters V and W. Each rank of V
warned each rank of W that could outlive it, so W has cleared none of V, and V none of W. So each is a majority of a set that holds both. Then they are equal in size, both
sets are their union, and both hold its lowest rank, which cannot be. A rank that has left is discounted as before, since its last message carries its votes.
The warning must precede a promise, and not just an acceptance. A ballot that only proposes could otherwise pass its value to a later one.

| Check | Before | Now |
| --- | --- | --- |
| Whole jobs under a lasting partition, one way in 30%, with kills and pauses | Two lists in 9 of 160 | None in 9,600 other seeds |
| The agreement alone, where the news of a death carries no vote | Two decisions, kept as the planted fault `clears_all_the_dead` | None in 1,200,000 seeds |
| Real processes with a minority that asks late, by an independent tester | Two lists within 6 tries, in both runs | None, with 82 ranks that asked late |

A rank that was frozen or cut off now goes on if the others died without voting, which the guards refused. There are two prices:

- A free port proves a death but no abstention, so a group of up to 64 now connects all its ranks on one host too.
- A dead rank with which no survivor had a connection still counts. So a minority gets `no_quorum` if no TCP passes on its own host, or in a group of over 64
  whose unwatched dead outnumber it. Of real processes on one host, 1 of 64 and 40 of 128 went on in 0.9 s, and 2 of 128 were refused after 4.4 s.

## Other faults that a tester found

| Fault | Fix |
| --- | --- |
| A newcomer that could not reach one member took that one's place, and the two then swapped for ever. | Until a collective has succeeded, the newcomers are dropped in place of a blamed member. |
| A process whose `join` had just timed out was taken in and never answered. Two such cost a healthy group of one its quorum. | It declines the welcome. Growing then takes 0.02 s, and not 5. |
| The DDP example sent the step before the weights, so a newcomer could train on with random ones. | It sends them together, and stops if no rank has them. |

A rank that waits in a subgroup without the dead one cannot be failed for the death, since its peers may yet make their call. But if they call `elastic.shrink`,
each side waits for the other until the timeout. That call ends all other groups anyway, so after a loss it now leaves them while it waits.

## Time

With 1,024 processes on 32 cores, the survivors had summed again 1.99 to 2.37 s after rank 0's death, in three runs. Reading sets bit by bit, in place of shifting whole ones,
brought that to 1.82 to 1.94 s. A rank then spends 45 ms of CPU, so the shared cores set that time. A first join costs it 55 ms.

## Turns

Three simulated jobs of four ranks ask for 78% of a link. These are bursts 6 to 10 after each change of one of them, in ms, over 12 seeds.

| | Alone | Taketurns | `fair` |
| --- | --- | --- | --- |
| After shrinking | 43.5 | 43.5 to 57.9 | 58 to 108 |
| After growing | 49.3 | 49.0 to 52.8 | 64 to 124 |

The smaller job has a shorter period than its neighbours, so it cannot keep a fixed turn. Their longest burst took 158 ms, against a bound of 232.
