# Deaths that cannot show sooner

A live rank must never be declared dead, and a finished one must fail only what waits for it. Each case below has a twin: a healthy
job in which the surviving ranks see exactly the same until the limit. Any rule that failed the first sooner would fail the twin.

| Case | Shows at | Its twin |
| --- | --- | --- |
| No TCP passes (`groups/death-is-late-without-tcp`) | `silence` | The rank is paused or cut off, behind a firewall that rejects. |
| A rank dies before any connection with it (`Blame.ARankThatDiesBeforeItJoins*`) | `silence` | The same. Without `all_listening`, it may also have yet to start. |
| A rank of a large group dies with all that watch it (`OpenBug.ADeathWithAllNeighbours*`) | `silence` | The others have finished, and that rank is paused behind such a firewall. |
| A group joins after a rank of an earlier group has died | `timeout` | A new process takes the place in time (`DeathsBeforeAJoin.LeaveTheWholeTimeout*`). |
| The same with `all_listening` | `silence` | The new process is there already, but is paused or cut off. |
| A receive from any source, beside a thread that could send (`torch/torch-progress-bar-hides-a-death`) | `silence` or `timeout` | The rank finished with `_exit`, and the thread does send (`torch/torch-finished-rank-fails-a-worker-with-a-timer`). |

## What could tell the twins apart

A refusal cannot, by ICMP or by a reset. A firewall on the rank's own host sends the same bytes as a closed port, and
[trusting them](bugs/icmp-is-taken-for-a-death.md) killed healthy jobs. Only the orderly close of a connection that was made while the
process lived is proof. The kernel sends nothing when it closes a UDP socket.

- **A connection between every two ranks** would close the third case. At 3,000 ranks that is 3,000 descriptors in each process, and
  4.5 million connections that are probed every second. With fewer, some pair has none, and all the other ranks can end together.
- **A helper process beside each rank** could report its end over UDP, with its exit status. That would close the first case and the last,
  unless the helper is killed too, as it is with its container. It was not built: a library that forks changes what `wait` and `SIGCHLD` mean to its program.

## An abort that nobody hears

`Group::abort` does not block, so a process can be killed before its notice has reached a living rank. The others then see a death.
A rank that closes the group, or lives on for a second, is heard. `Abort.IsHeard*` kills the rank after 100 ms, when its
neighbours have only just ended and do not yet count as silent.

A first trial made that test pass. Every rank of a group of up to 64 listened for all the others from the join on, and a failed rank turned to
them if no neighbour had acknowledged within 50 ms. At 64 ranks, each rank of every healthy group then had 74 receivers instead of 22,
and 165 KB more memory. It did nothing for larger groups, or for a process that ends within 50 ms, as one does that calls `_exit` after `abort`.
So it was dropped.

Notices now travel through the endpoint's monitor, and need no receivers. So a rank that has aborted tells 16 others if no neighbour has acknowledged within 45 ms, at no cost to a healthy group.

## A quorum after many deaths

A dead rank frees its vote only if a survivor saw their signed connection end. Without one, it has a twin too: it was cut off, went on with others, and was then killed. Passing on what
other dead ranks had seen cannot help where all die together, since they saw nothing. So `no_quorum` stays for a minority without TCP, and for the last few of a group of over 64.
