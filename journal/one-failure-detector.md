# One failure detector for each endpoint

## The problem

Each group ran its own detector on a pair of streams for each neighbour, and the NCCL plugin had a third copy of the witness's rules.
A rank in a healthy subgroup never heard of a death, and blamed whoever left next. Ranks disagreed on a pause that had been denied. A closed
group had to live on to keep its place, so a restarted rank never caught up with one that retried. A receive from any source inspected
the process's threads to guess whether anybody could still send.

## Decisions

**Notes in place of streams.** A stream needs both ends to open it under one name, so a rank could ask nothing of one that was not
listening for it. Much of the old code arranged that listening. A note is a frame within the session that any endpoint answers, and its reply
passes NAT. Streams between endpoints were considered and not built, since each rank would need an idle receiver for every other.

**Suspect at half of the silence.** The old accusation came at the silence, so neighbours believed at one silence and the others at two.
Now the refutation has the second half, and all ranks decide together. A verdict also needs five of the rank's own probes to be unanswered, so its
own lateness proves nothing. Suspecting at once, as SWIM does, was rejected without a trial: an overloaded job would flood two messages for each rank.

**Seats.** A greeting tells each neighbour the endpoint's identity and the group's serial. Streams and notices are addressed to those, so a closed group
is only a farewell in the lobby. The attempt's number, lingering groups and lost places went.

**A number for groups with no generation.** Refusing a name's second use would break programs that follow the manual, and ignoring it sums two
rounds. So the greeting says how many groups of the name the pair has closed. Comparing the processes' ages was rejected, because a greeting can be delayed by
any time. The first process at a rank may be late and is refused, while a second one has restarted and is admitted.

**One rule for any source.** It fails when no rank is left, or at its timeout. Failing at every death would break servers whose workers call `exit(0)`.

## Measurements

All are simulated, but for the last five rows, which ran on a busy machine.

| What | Result |
| --- | --- |
| A kill among 1,024 ranks | Every rank logs it once and fails its sum within 1 s. |
| Packets that each of those ranks sends in a second | 99 when idle, with the streams' heartbeats, and 255 in the second of a sum and a death |
| 3,000 jobs with a silence of 2 s, and pauses and partitions of up to 1.3 s | No false loss. Each later kill, freeze or partition was logged once by all others. |
| Joins of three ranks with half of the paths dead | 9 of 400 failed with the monitor alone, and none once a PortQuery hurried the Hellos. |
| A rank behind a firewall when half of the paths die | 47 of 400 sums took over 8 s, and none with four PortOffers in each round. |
| A kill among nine processes of the plugin, or of PyTorch | The others fail after 0.4 to 0.8 s. |
| 3,000 groups that join after a cut | 1.9 s |
| 160 processes that sum on four cores, with a silence of 2 s | No false death in 15 s, and all fail 0.7 to 1.15 s after a kill. |
| The CPU time of an idle rank with four groups of eight, in three runs each | 0.26 to 0.29%, against 0.69 to 0.76% in release 0.3 |
| The median join and barrier of eight ranks, in those runs | 22 to 32 ms, against 13 to 22 ms. The greeting adds round trips. |

## What failed, and wrong guesses

- The code was expected to shrink by 800 lines, and grew by several hundred. Ordered delivery, probing and the handshake were the streams' work before.
- Dead paths were thought to be the detector's fault. They were the handshake's: a flow tried about 20 ports in 5 s, and a quarter of them work both ways.
- Greeting five times a second for each of 3,000 groups timed their joins out. The interval now grows with the number of open groups, and the lobby has an index.
- A reply carried no messages while others were in flight on a flow that had never opened, so 55 of 69 leaving ranks waited for their heir.
- When all ranks leave, the last could exit while another was still searching for an heir. It now stays for 0.4 ms for each rank.
- A rank that could only dial out seemed alive, since its probes passed, and failed the group 2.2 s late. The independent check of partitions caught that.
- Counting from the first sight of a restarted rank let retrying ranks fail for ever, since its neighbours first saw it in different groups. The count now starts at a join.
- The plugin lost its quick redial of the witness after a cut, which two tests caught.
- In 7 of 4,000 runs of the groups' fault search, a receive from any source now waits out its timeout. That is the price of inspecting no threads.
