# The job's owner decides who goes on

## The problem

Release 0.5 voted on every change, also when a coordinator had dictated the list. Under torchft, when the first host of two vanished, the survivor never trained again, although it held the only weights.
Gloo went on after 5 s. A trainer whose three workers vanished was stranded likewise (`torch/coordinator-cannot-reconfigure-a-survivor`, `membership/trainer-is-stranded-when-most-workers-vanish`).

## Reconfiguring

The vote is deleted, with the histories that let a loser return: 160 lines, and the cause of four earlier bugs. Two quorums in a row add no safety, since the coordinator's is already one.
What must stay is that a rank of an old configuration feeds no new one. That never rested on the vote. A group is named after its uuid and list, and each stream after the two seats in that very group.
Tests now hold a stale rank against a new uuid, a reused one and a reordered list. The tests that only one side may reconfigure went with the rule.

Reading torchft showed a second fault: it calls `get_error()` before each commit, which our backend lacked.

## The anchor

The first choice below was wrong. The anchor is [now an option of the group](bugs/ranks-with-different-anchors-split-a-job.md).

Paxos needs only that any two quorums share a rank. "Any voters that include the anchor" has that, so the rule is one line. The rest was in what surrounds it.

| Question | Options | Choice |
| --- | --- | --- |
| Where is it stated? | As an option of the group, which the join could check; or in the call | In the call, where the program knows which ranks it has lost. The price is that ranks that never hear each other cannot be checked. |
| Only in `shrink`? | | Also in `grow`. After a fault some ranks call one and some the other, so an anchor alone in `shrink` and a majority in `grow` would both go on. |
| Ranks that differ | Obey any rank's anchor; demand both quorums; refuse | Refuse the rank that sees it. Obeying hides a mistake until the first partition splits the job. |
| The changes that no program asks for, which confirm newcomers or skip a failed join | A majority, or the anchor | The anchor, which newcomers learn from the vote. Otherwise they could outvote it. |
| The others have taken the anchor for dead | It leaves, as any rank does; or it stays | It stays. Nobody can have gone on without it, so leaving would only lose the job. |

All states of three ranks were enumerated with an anchor, and 160 random storms of kills, pauses and cuts never cost it. The message grows only when an anchor is named.
