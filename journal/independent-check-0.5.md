# The independent check of release 0.5

This check ran [the rig](../tests/reproducers/rig/README.md) with its checker unchanged, on `fb7751d0` and then on `9c84c20d`. **It found no loss, wrong answer or crash.**
It had 3 to 6 shared cores, on a machine of 32 at a load of about 50 to 160, so it says little about times.

## Runs

Each run was the rig's `load.py` for 40 to 60 s of faults, and then its `check.py`, as in `run.py runs SCENARIO --seed 7001`. The last build ran all 20 scenarios, from seed 7001.
Some earlier runs had other mixes of faults, such as `suspend`, or replaced receivers with `accepts_new_peer`. The checker caught all 14 forgeries that were planted in one record.

| | `fb7751d0` | `9c84c20d` |
| --- | --- | --- |
| Runs; those with no report | 39; 26 | 31; 26 |
| Faults in all | 1,088 | 647 |
| Kills; pauses; cuts | 295; 75; 340 | 203; 69; 101 |
| Harmed disks; replaced nodes; duplicate ranks | 146; 66; 12 | 64; 23; 12 |
| Messages of streams | 1,279,981 | 875,603 |
| Results of collectives; of threads | 288,369; 172,301 | 366,110; 76,786 |
| Generations | 884 | 1,535 |
| Files; reruns of finished ones | 259; 39 | 357; 59 |
| NCCL slices; bursts that were timed | 29,792; 847 | 66,419; 978 |

One more run is left out. It combined `--quick-exit` with subgroups, so that one group's thread ended its whole process, and the checker did not know of those deaths.

## What was reported

| Report | Judgement |
| --- | --- |
| REPEAT: a replaced receiver was handed an acknowledged message. 1,445 messages in 3 runs of `successors` | No broken promise. Each was the repair of a seekable stream whose receiver had lost that message, by a harmed disk or by starting from an old copy. It had been frozen for at most 1.2 s, and was still the one being served. Two of those seeds gave no such report with `kill` in place of `disk` |
| KNOWN: a successor heard no sender, and a sender cannot flush after both ends lost state. Most runs of `successors` | Both are [known issues](../docs/known-issues.md) |
| FAILS: `fenced` with no successor, once | The receiver came back from an old backup, and the sender had lost its state. The manual allows `fenced` there, but the message wrongly spoke of a later incarnation. Reopening resumed the stream |
| BLAME: a healthy rank is named, in 2 runs | Two faults overlapped, and the named rank was cut off at that moment, though for less than `silence` |
| HANG, once, in `reductions` | A sum of 40 MB among 8 ranks was 7 s old when the run ended. Others of that size took up to 10 s on those cores. The same seed then passed |
| FAILS: `aborted`, in one run of `disks` | A known issue. The receiver was killed before its commit, its state was damaged, and it resumed beyond a place at which the sender flushed. The next opening finished |
| SLOW, in `changes` on each build (3 s and 5 s, under delayed packets), and FALSE STALL once, after a fall of the MTU | Probably the load, but neither was run again on quiet cores |

The checker counts every wake of a replaced process as harm to its successor's disk, and drops that process's errors and crashes. So the records were also read by separate scripts.
Of 24,519 messages that woken receivers were handed, none came after a successor had been handed any, and no record held a crash.
But a receiver that wakes within 3 s goes on acknowledging, and a successor on a copy of its disk lacks those messages. A seekable stream then delivers them again.

## Upgrades

Releases 0.1 to 0.4 each began three durable streams and a transfer, twice. Both ends were killed at a random place, and `9c84c20d` resumed them under more kills, 128 in all.
All 8 transfers and 23 of 24 streams ended whole, with no repeat of an acknowledged message. Streams from before 0.3 needed their sender to be run again 8 times, which is a known issue.

The other stream showed that this issue is wider than its row said. A seekable stream from before 0.3 fails with `diverged` in every run, and not once, if its sender is later
killed behind the receiver and answers the seek with `extend_digest`. Release 0.4 does the same.

## The README

On a fresh clone of `619052f1`, `make demo`, `make wheel` with the `torchrun` example, and `compare` worked as written. The build came from a compiler cache, and Debian's packages and the wheel's
toolchain were already there. The demo called the machine too busy to measure a gain, yet `report` on the same runs began with a saving of 7.1%, and warned only at its end.

## What it cannot judge

- The gain from turns. The rig's test of promise 4 is one that `fair` passes too.
- Several machines, real NICs, NCCL itself, RDMA, power cuts, and over 8 hosts.
- Callbacks and DDP hooks that communicate, where most of the last fixes were made. The load has none.
- Both ends of a stream being replaced at once, and the call in which a receiver froze.
- Security, the lab and the operator's tools.
