# The independent check of release 0.4

Shrinking and growing, several NICs, the two-class plugin, the plugin's new failure detector, the portable wheel, `compare` and `status` had been
tested only by their authors. [The list of promises](promises.md) gained the sections M, I, R and U, and [the independent check](independent-check.md)
gained five checks. The runs shared their cores with other work, at a load of 20 to 130, unless they are called quiet.

| Check | What runs | What it judges |
| --- | --- | --- |
| `generations` | 3 to 8 members, each through Python or C, with 1 or 2 shards, up to 3 NICs and at times 1% loss. 21 kinds of fault | M1 to M4 and I1. Each input is one ramp times a number made of its generation, index and rank, so a result shows whose inputs went into it |
| `elastic` | The example's own trainer, under most of those faults | M5, by the digest of the weights before and after every step of every process, dead ones too |
| `neighbours` | Four groups on a 400 Mbit/s link. One has ranks killed, frozen and replaced | M6, against a run under `fair` |
| `nccl-nics` | The plugin's tables on hosts with two NICs and 1 to 4 shards | X4, X6 and I1 to I3 |
| `two-classes` | That plugin over the TCP plugin, with 1 to 8 tags | R1 to R4. The bytes of each class come from the kernel's counters |

## What it found

| Finding | How | Outcome |
| --- | --- | --- |
| **Both sides of a partition went on.** This was a known issue with no reproducer | About 1,100 random faults, 240 of them storms, never met it. A directed fault, `late minority`, met it within 6 tries on each of 2 seeds | Fixed. The same fault then found nothing with 82 late ranks |
| **The DDP example trained on from a newcomer's random weights,** if their last holder died between two broadcasts | Reading, and then a kill at that line | Fixed |
| **The plugin's second connection hung with no error,** with two NICs and 3 or more shards | `nccl-nics`, on its first run | Fixed. 28 pairs then rode through 56 faults of NICs, with stalls of 23 ms at worst |
| A newcomer that could not reach one member had that member excluded, and then they swapped for ever | `cut one pair` | Fixed |
| A process whose `join` had timed out was still taken in. A healthy group of one that took two such lost its quorum | About 30 odd uses of the interface | Fixed, with a misleading message and an `abort` that did not end `grow` |
| A job with one tiny slice in every other iteration never got a head | `two-classes` | Fixed |
| The same bytes in slices 8 times as large put 30% of a burst in the low class | `two-classes` | Fixed beyond the 96 slices whose classes are already announced. Those are now a condition of the bound, and the check excuses exactly them |
| `status` halved the burst and period of a job with a 50% straggler | Real jobs | Fixed |
| `compare` labelled jobs that name their own policy as TCP, and saw no gain | 14 odd scenarios and options | Fixed where no job adopts |
| If two hosts with two ranks each are cut from each other, three of the four can be excluded, where two would do | `cut one pair` | Open. It breaks no promise |
| For up to 5 s after a firewall has reset the idle TCP connections, a death takes `silence` to show | The plugin, by hand | Open, as a case of `death-without-tcp` |

The lesson is that of the first row. Random faults cover the common paths, but a wrong answer that needs four things in order needs a fault written for it.

Two apparent failures were the check's own. Members that grew after every round never showed their progress, and Python 3.12 warns of
`fork` on the error stream, which `forks` wants empty.

## Runs before the last fixes

| Run | Count | Result |
| --- | --- | --- |
| All steady checks at `7f343532`, seed 4101 | 53 checks, 64 GB, 222,322 messages, 104,422 slices | All passed. Stalled in 0.84 s and data in 0.11 s at worst |
| `generations` | About 1,500 faults and 1.5 million records of results | No wrong result. Next generation 0.92 s after a kill, and a stall of 0.23 s for a NIC, at worst |
| The same under ASan and UBSan | 220 faults | No report. The stall reached 0.55 s |
| `elastic` | 140 faults and 59,000 records of steps | Equal weights |
| Durable streams and files after the change to fencing, for 200 s each | 437 kills; 355 old, empty or damaged states; 160 cuts; 178,284 messages | Kept |
| 13 checks on the portable wheel's own program, libraries and plugins | 5 GB | 12 passed, and `forks` failed as said above. A transfer works in FIPS mode. No symbol is newer than glibc 2.28 |
| The plugin with blocked UDP, TCP, ports or large packets, another key, a late peer or a dead listener | 23 cases | None hung. Blocked ports or large packets fail 2.2 s after `silence` |
| `status` | 9 odd names, 7 foreign files, 1,992 changed fields | No crash, hang or control byte. Once it saw 0.5% loss where none was injected, which was not explained |

## Planted faults

[planted_in_processes.py](alternatives/planted_in_processes.py) changes one line of the product at a time. **15 of 16 were caught.**

| Check | Caught |
| --- | --- |
| `generations` | Any side is a quorum; no failed call took effect; every one did; the count is one too low; a death shows late; only one NIC is used |
| `elastic` | A newcomer gets no optimizer state |
| `two-classes` | Heads are three times too long; there are none; a grouped receive mixes its tags |
| `nccl` | A death is ignored; so is a silence, which was caught by only 0.12 s since the stream's own timeout follows |
| `saved-cursor`, `files` | `resume_from` is ignored; `recv` writes one byte further on |
| `neighbours` | The weight is flat |

It missed an example that ignores `last_call_took_effect`, also after a fault was added that leaves a step in doubt on purpose. All survivors then drop
the step alike, so their weights still agree. Only a kill within the closing barrier makes them differ. The same fault in the library is caught.
No fault was planted for `nccl-nics`, which failed on a real one, nor for the burst bound of `neighbours`. `planted-faults` forges 21 records in every run.

## Changes to tests, reviewed

| Change | Judgement |
| --- | --- |
| The search of agreements allows `no_quorum` if a killed rank had voted without one that was named for exclusion | Weaker, and narrow. It is the price of the safe quorum |
| `OfASenderThatFlushesEachStepEndAfterBothRestart` first waits 3.25 s | Weaker. After a receiver's reboot and a sender's loss of state, data moves in 3.25 s, where the test allowed 0.5 s. It is the price of the fix to fencing |
| `AJobOutwaitsAnOutageOfAnHour` wants 26 bursts after a kill and 29 after a pause, where it wanted 27 | Weaker by one burst after a kill, for the same cause, and stricter after a pause. It now also times the first burst, and a new test bounds the wait from below |
| `FsdpOnALightlyUsedLink` became an expected failure, with a limit of 1.15 on 100 seeds in place of 1 on 10 | **Weaker.** By its author's runs, the old test also failed on 4 to 7 other sets of seeds in 10 before the new law |

## The repeat after the last fixes

This ran on `e4558a1a`, with seed 7309, at a load of about 120 on 32 cores. The two checks of PyTorch used a wheel of `60e213ec`, which lacks one small change to the law.

| Run | Count | Result |
| --- | --- | --- |
| All 54 steady checks | 29 GB, 133,448 messages, 101,701 slices | **All passed.** Stalled in 0.84 s and data in 0.06 s at worst |
| `generations`, twice more for 200 s | 93 faults and 77,940 records of results | Kept. Next generation 0.82 s after a kill, and a stall of 0.28 s for a NIC, at worst |
| `simulated-churn` | 8 scenarios and 8,050 bursts | None over either bound. All were faster than `fair` |
| `neighbours`, three times | 2,813 bursts under both policies | None over the bound of 0.397 s. The longest under `taketurns` took 0.278 s |
| `kill_storm.py --power-cuts` | 70 power cuts and 30 stops | No violation |

The first attempt at the power cuts failed, since `send` met an I/O error on the remounted disk and reported it. Other checks' mount namespaces
had probably kept the stopped file system alive. The same seed passed in a mount namespace of its own.

**The gain on real sockets was small on this busy machine, and the final law was not measured here on quiet cores.** These are the slowdowns of `neighbours` once it has settled:

| Build | Cores | `taketurns` | `fair` |
| --- | --- | --- | --- |
| `7f343532` | Quiet | 1.002 | 1.179 |
| `e4558a1a` | Busy | 1.182, 1.156, 1.168 | 1.226, 1.211, 1.246 |
| A wheel from shortly before the final law | Busy | 1.145 | 1.271 |
| That wheel, side by side with the next, after 25 iterations | Busy | 1.156, 1.136, 1.194 | |
| `e4558a1a` | Busy | 1.170, 1.161, 1.199 | |

So the final law accounts for at most 0.03 of the step from 1.002. The load is the likely cause of the rest, but a change between the first and the third row is not ruled out.

Not checked: several machines, real NCCL and RDMA, burst times under the two-class plugin, changing groups of over 8 under faults, the wheel on an old system,
and `status` under Prometheus. C++'s `shrink`, `grow` and `join` were reached only through C and Python. The checks of `status`, `compare` and the wheel's
own binaries were made by hand, and not repeated in full.
