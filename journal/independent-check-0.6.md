# The independent check of release 0.6

Clients recorded what they sent and got while processes, disks and networks failed under load, and the records were checked against the manual.
**No run lost data, gave a wrong answer or crashed.** Reading the code found two wrong answers with [device tensors](device-tensors.md), and the runs found two ways to starve beside TCP.
Both wrong answers and one starvation are fixed.

## Promises and their checkers

Names in the second column are checks of [`tests/system/independent`](../tests/system/independent/check.py), or scenarios of [the rig](../tests/reproducers/rig/README.md), which are marked "rig".
Faults are planted in the record: 29 by `planted-faults`, and 16 by the rig's `--plant`. All were found.

| Promise | Checker | Planted fault |
| --- | --- | --- |
| An acknowledged message is delivered once, intact and in order | `saved-cursor`, `seekable`, `lanes-*`, rig `disks` | A lost, repeated, swapped or changed message; an early acknowledgement |
| A cut or a death shows, and never looks like an end | `ephemeral`, `timing`, rig `mixed` | An early or missing end; a stream that stays `flowing` |
| A replaced process delivers nothing more, by counts or a folder of attempts | `attempts` (new), rig `successors` | A message after the successor's first. A woken sender really sends other bytes. |
| A transfer that exits 0 is whole | `files`, rig `reruns` | An output that lacks a byte |
| Every collective is right, and a lost rank is named | `flights`, `collectives`, rig `reductions` | A wrong sum; ranks with unlike bits; a needless failure |
| So it is across stated and found sites, through public addresses and on long paths | `site-flights` (new) | The same |
| A sum keeps its bits while measured rates change its plan, with up to 18 hosts | `plans` (new) | A repeated sum with other bits |
| Survivors agree on members and on what took effect | `generations`, `elastic`, rig `changes` | Two lists; a dropped call; unlike weights |
| The anchor goes on, and no side without it | `anchor` (new) | A generation without it; its exclusion |
| After `reconfigure`, no rank of another list feeds a result, on the CPU or a device | `replicas` (new) | A result with other inputs |
| A signal handler sees no tensor change | `replicas` | A changed tensor |
| NCCL's slices arrive whole, and a send that is done has arrived | `nccl*`, rig `pytorch` | A changed slice; an early send |
| A burst keeps its bound | `neighbours`, `simulated-*`, rig `bursts` | A late burst |
| Iterations end up shorter than under fair sharing | `neighbours`, `simulated-churn` | A gain of under 1% |

The simulator's search of groups under faults reached slices, gateways and several rows, but only for all-reduces, and never sites with a measured rate. `EveryPlan/FaultSearch` adds those, with the other kinds.

## Runs

The first column is before the law's last changes, and the second is with the first form of the floor below. Both had shared cores, at a load of 20 to 110 on 32.

| | Before | After |
| --- | --- | --- |
| The rig: scenarios; those with no report | 20; 16 | 19; 16 |
| Its faults | 440 | 361 |
| Its messages; results of collectives; generations | 266,347; 341,820; 1,380 | 280,066; 457,835; 1,760 |
| Its files; NCCL slices; bursts that were timed | 141; 53,116; 906 | 179; 125,887; 979 |
| `independent`: runs; those that passed | 61; 54 | 59; 58 |
| Its messages; results | 228,771; 35,683 | 105,935; 13,817 |
| Seeds of the fault search of streams, with no report | 20,000, from 206000000 | 20,000, from 306000000 |
| Of groups, with no report | 5,400, from 620000 | Not run |

After the last change of the library, 55 checks of `independent` ran again for 12 s each, and all passed, with 135,434 messages and 26,288 results. Those with PyTorch were not among them.

Burst times were measured on quiet cores, in three runs of `neighbours` on the final law without the floor below. Four groups shared 400 Mbit/s while one lost, froze and regained ranks.
None of 2,771 bursts was late. After 50 iterations the slowdown was 1.013, 1.021 and 1.032, against 1.013, 1.138 and 1.019 under `fair`.
**So two runs showed no gain,** since `fair` had drifted into turns by chance. On those cores a stall showed within 0.87 s, and data moved within 0.11 s of a repair.

## What was reported

| Report | Judgement |
| --- | --- |
| Late stalls, repairs and failures in `timing`, `long-outages` and `ephemeral`, and a start that timed out in `repeated-steps` | Load. Those passed on quieter cores. |
| Rig: `peer_silent` twice, and ranks that outlasted `silence` | The record shows a cut, and processes that stood still for seconds. |
| Rig: SLOW, for 4 to 6 s, three times | Twice under delayed packets, as in release 0.5. Once on the long path with no fault, which is not explained. |
| Rig: `aborted` at a flush after lost state; HANG of a lone founder | Both are known issues. The others had been killed before the group joined. |
| `anchor`: the check itself failed twice | It cut a job of one host, and a rank once stood still for `silence` while joining. |
| `attempts`: the sender never found the successor | Both receivers were alive behind one address, where the manual says to stop the old one. The check now does. By a name that moves, the sender finds it, which has a new test. |
| The search of changes: a healthy rank was excluded, in 1 of 480 seeds (969884) | Not traced. That seed passes on the final law, which proves no cure. |

## Beside TCP

`nccl-exits` failed in CI: 3 MB took 39 s. Its router drops a quarter of the UDP packets, beside CUBIC on 1 Gbit/s. I first blamed the load, and then the claim's floor. But the slow flow was mostly not competing.
Loss counts as a cable's only without a queue, and CUBIC held one of 1.5 ms. So every loss passed for an overflow. On the way back, lost acks lifted the loss above what a cable may have, and a policer's verdict stayed.

A pair's rate in Mbit/s, over trials of 8 to 10 s:

| Loss | Release 0.5 | Without a floor | With `LossFloor` |
| --- | --- | --- | --- |
| 3% | 240–285 | 205–290 | It does not act |
| 10% | 150–195 | 35–145 | Not measured |
| 25% | 65–95 | 0–40, and under 8 in half | 22–59 |
| 25%, on overloaded cores | 1.5–27 | Not measured | 6–19 |

| Design | Outcome |
| --- | --- |
| A floor of 4 or 8 packets a round trip while the lasting loss is over 15% | 7–16 and 18–37 Mbit/s. But a few flows that overflow a buffer would keep their own loss above that for ever. |
| Evidence from an unbroken span of slow packets, on a round trip under 5 ms | 11–41 on calm cores. On loaded ones a single long round trip ended each span, and flows starved as before. |
| Evidence from one span that is mostly slow | Flows that collided on an overloaded spine got the floor, and a burst of `simulated-churn` was late. |
| Three such spans. The floor lasts 2 s, and is withdrawn if the loss rises by 0.3. | Kept |

With it, `nccl-exits` passed 95 trials. The proper cure is to recognise a cable behind a queue, in the gauge and the contest alike.

**The second starvation needs no loss, and is open.** In 3 of 62 starts of `routed-groups`, ten calls took 4 to 11 s. Release 0.5 took at most 1.3 s in 55.
A flow that is born behind that queue measures a peak of 1.5 to 90 Mbit/s. It therefore takes the link for a slow one, on which such a queue proves nothing, and never competes.

`routed-groups` had once failed under the old law, with too few results in 20 s (seed 104030897). No record of it remains, and 28 groups on that seed passed. Load is the likely cause: beside builds, a client once took over 10 s to start.

## Tests that the new law had changed

| Test | Judgement |
| --- | --- |
| The wait in `test_backlog.py`; `restless_ring_*`; the padding of datagrams | As strict |
| `DoubtsItsBestRate*`, `DrainsDeeply*`, and ten of the deleted unit files | Gone with their mechanisms |
| Two ports behind six dead paths | Restored. It still takes 323 ms. |
| `Paths.ThatWereAlike*` | Its neighbours had been placed evenly. A second test has the hashed ones again. |
| `unlike_hosts_test.cpp` | Unlike measured rates are restored. Equal shares under unequal jitter cannot be: a receiver that bunches by 12, 50 or 150 µs gets 0.92, 0.57 or 0.21 of a quiet one's. |
| `policer_limit_test.cpp` | Its mechanism has gone, but so has most testing of what users see behind a policer. |

## What it cannot judge

- Real GPUs, NCCL itself, torchft's coordinator, several machines and power cuts.
- Callbacks and DDP hooks that communicate. Their code was read, with no find, but the load has none.
- `real-churn` did not end within the time that it had on quiet cores.
