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

## What the searches found

One search drives the agreement alone, and finds each of four planted faults. The other plays whole jobs under kills, pauses, partitions, loss and joins.

- In 7 of 4,800 jobs the last ranks waited out their timeout. Paxos had chosen an old proposal with a member that had withdrawn since, and that member never answered for the
  next generation. Withdrawals are now carried over.
- In 2 of 16,000 jobs **both sides went on**. A rank that was frozen within a change woke in a generation that the others had left, saw that one of them had died since, and so had a quorum.
  The guard against that began afresh in each generation, and is now carried over too.
- In 1 of 21,000 more, both ranks of a pair went on: the first alone during a cut, and the second once it saw the first die. A rank that loses its only peer now counts as cut off.

The quorum discounts the dead, so it cannot be wholly safe: to a rank that sees a death, a peer that voted first looks like one that did not. The guard covers ranks that know
that they were away. [The manual](../docs/shrinking.md#who-goes-on) states what remains.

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
