# Ending a call

The last words that this page chose have since been [deleted](bugs/last-words-go-unacknowledged.md).

## The problem

A 4 KB all-reduce of four ranks took 27 ms over a round trip of 10 ms, and an all-to-all 22 where Gloo took 12. After its data, a call waited for the data's
acknowledgements, log₂ n rounds of tokens, and the tokens' acknowledgements. A receive took three crossings, since it waited for its receipt's acknowledgement.

Two promises caused that. A success means that every rank holds its result. And a rank that has succeeded may be killed at once, although its last packets may be lost.

## Options

| Option | Verdict |
| --- | --- |
| No barrier | One crossing less than the chosen design. A root would succeed with its data undelivered, and distant mismatches would show only in a later call. |
| A rank that holds its result excuses a dead peer | Not built. Kill the root while it waits in a small gather, and a later sender succeeds. No rule can mend that: to the survivor, a peer that was killed before the data came looks just like one whose token was lost. |
| Write the token to the witness's connection | Not built. A process that ends with unread data resets the connection and drops its own unsent bytes. A reset also proves no death. |
| A helper process that outlives the rank | Not built. It dies with the process group or the container. |
| **A one-way TCP line for last words** | Chosen. The writer never has unread data, so the kernel sends its words and then closes in order. |

A word says how many barriers the rank has passed, or which send it has received. A survivor fails a call only once the dead rank's line has closed. Where there is no line,
the rank waits for acknowledgements as before. Two crossings are the floor under the first promise: one for the data, and one to say that it came.

What is given up is a triple fault: the last packet is lost, the rank exits without closing its group, and the line breaks too. The others then fail visibly.

## What each change gained

Crossings are counted for four ranks. The changes were timed only together, and with the planner's direct exchanges, which save the all-reduce one more.

| Change | Gain |
| --- | --- |
| Words in place of the tokens' acknowledgements | One crossing, and two for a receive |
| Direct tokens | One crossing |
| Entering the barrier before large sends are acknowledged | One crossing of a large call |
| An urgent window of 36 KB in place of 16 | A round trip or two for each hop of 32 KB |
| Delaying the acknowledgements that nobody waits for | A barrier's 6.0 packets fell to 3.7, and an all-reduce's 13 to 7.5. |

| ms at a round trip of 10 ms, through PyTorch, in one run | Before | After | The faster Gloo |
| --- | --- | --- | --- |
| All-reduce, 4 KB | 27 | 11.0 | 66 |
| All-reduce, 32 KB | 68 | 16.5 | 71 |
| All-to-all, 4 KB | 22 | 10.9 | 11.3 |
| Broadcast, 32 KB | | 16.7 | 16.7 |

**Where the path has no delay, nothing was gained, and some calls lost.** Between namespaces a packet costs 10 to 20 us of processor time and a crossing no more, so direct
exchanges cost what the saved crossings gain. These are microseconds for 4 KB in C++, as medians of three alternating runs of the whole release.

| Ranks | Barrier | All-reduce | All-to-all | Send and receive |
| --- | --- | --- | --- | --- |
| 4 hosts | 152 to 132 | 230 to 219 | 200 to 174 | 99 to 131 |
| 8 hosts | 221 to 237 | 469 to 678 | 518 to 401 | 134 to 163 |
| 4 on one host | 21 to 57 | 37 to 55 | 42 to 43 | 38 to 37 |
| 8 on one host | 46 to 83 | 73 to 81 | 69 to 71 | 41 to 51 |

The bindings add little. Between four hosts, in one run, that all-reduce took 214 us from Python and 199 from PyTorch, where Gloo took 1,220. Gloo came nearest in a gather, at 245 against 152.

Most of that loss had [another cause](polling-through-a-call.md), and has been won back.

## Wrong guesses

- `MSG_MORE` was expected to hold words back. Under it they kept leaving and waking the reader, and small calls were up to three times slower. `TCP_CORK` holds them, at 1 us each.
- Ranks that share memory got lines at first, and their barrier took 75 us for 22. They wait for acknowledgements again.
- A radix of eight was thought to suit any path. Eight ranks' barrier took 0.32 to 0.45 ms with it, and 0.21 to 0.27 with at most four, so the join's round trip now chooses.
- A goodbye can overtake a lost receipt by way of a third rank. So a rank ends its words when it leaves, and a peer that has been told to expect words waits for that.

## For shrinking

A collective has taken effect if any rank has passed its barrier, and then every rank holds its result. Survivors can agree without the dead rank: each reports
`Scheduler::closing()`, and the least of those is a number of collectives whose results they all hold. No rank, dead or alive, can have succeeded in more.
`record_death` floods that bound already. They must then report those as successes, so a rank in its barrier must wait for the agreement before it fails.

## Matching, and sends as bursts

Receives and early messages are found through ordered indexes by peer and tag, as are those of a rank that leaves, and a withdrawn one. 30,000 shuffled messages take 0.96 s of the
receiver's time, against 0.79 s in order.

A large send suggests a burst. A plain declaration would override the program's own, and would cut a ring that is built from sends into steps, which once ruined DDP. So a
suggestion counts only after a pause of half its own length. Over six seeds, and before the price law, `pipeline` lost 76 ms where `fair` lost 98, and `short-pipeline` 15 where it lost 23.
Without it they had lost 109 and 32.
