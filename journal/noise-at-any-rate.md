# Measuring the noise alike at any rate

**The problem.** A flow's level follows its path's noise, and four times the level is 36 times the weight. Beside a job that hardly pauses, a fast flow measured more noise than its starved neighbour, and so stayed the fast one.
On 12 random quiet mixes with such a job, 119 bursts were late, at up to 5.2 equal shares. With one fixed level for all flows, 16 were. That is the most that any measure can achieve.

Figures are simulated, on seeds that were used in tuning, and the weights and the guard changed between rows. Compare only within a row. **Disagreement** is the deviation of the logarithm of the level, among the flows that meet a queue at one time.

## What each change gained by itself

| Cause | Cure | Before | After |
| --- | --- | --- | --- |
| A flow deducted the time of 600 bytes at its own peak, so a starved one deducted more. | All deduct the same. | 119 late | 74 |
| A spike stood above the least of all samples on each side. A fast flow has more samples, and read two to four times as much. | One sample on each side, a fixed time away | 74 late | 39 |
| That time was 1.2 ms, in which a short path's queue rises and falls. | It is at most 1.5 empty round trips. | `greedy` 17 late | None, at 2 round trips |
| The level grew without limit. | It saturates. | `vm-stolen` 1.107, 2.5% lost | 1.056 at a fixed 3 ms, and no loss |
| It then rose as the cube of the noise above a dead band, so a third more noise was ten times the level. | The power is 1.5, the memory 6 s, and a flow's own uneven sending is taken off. | `vm-unlike-jobs` 39 late on 12 seeds | 8 to 16. The last part alone gave 18. Release 0.5 has 8. |
| A flow of a crowd times a packet so seldom that it read the queue's humps. | Samples over three spans apart do not count. | Disagreement 15% | None |
| At 100 Mbit/s and below, or with jumbo frames, the packets themselves are as large as a virtual machine's noise. | The dead band follows a packet's time. Three bounds give that, two of which a starved flow can measure. | A ring at 50 Mbit/s: 159 late | None to 1 |
| Timers send batches early, and the share swung between 124 and 270 Mbit/s on a link of 200. | A batch counts at its place in the pace. | A lone flow read 176 µs of swing. | 111 |
| While a flow had nothing to send, its queue fell, and its share read up to six times the link. | The share stands still in such a gap. | A lone ring of 32: 1.16 limits | 1.07 |
| After a drain, a lone flow took 25 ms to regain its share. | It resumes at the share that it had. | A first burst late on 17 seeds of 20 | None |
| Self-made noise had hidden that weights hardly act when the target is a tenth of the round trip. | The shift reaches up to 3 ms on long paths. | A job that pauses, on 4 ms: 139 late | 14 to 28 |
| The shift acted on a price of two round trips. | It begins after six. | FSDP loses 75 ms. | 71 |
| A short burst made room whenever its neighbour lost its core, and the long one did so too briefly. | Only after 30 ms alone, and for three round trips | 8 late on 150 seeds of busy hosts | About 1 in 100. The mean worst burst went from 1.26 shares to 1.18. |
| A first burst's peak is its share, and its ceiling held it there behind an empty queue. | A short queue lifts that ceiling too. | One first burst of `busy-pod` late on 2 seeds of 4 | None of 6 |

On fast links the dead band hides the noise that matters, and `rings-400g` went from 1.07 to 1.23. So above 1.5 Gbit/s a swing buys up to three levels, as far as stalls confirm it. That gives 1.06 again. `cloud-25g` stays at 1.2 to 1.3 in short runs, for 1.17.

## On fresh seeds

These are the scorecard's seeds 1101 to 1112, with the weights and the guard of that time. Cells give the slowdown and the late bursts.

| Row | Release 0.5 | This law |
| --- | --- | --- |
| `vm-caps` | 1.272, 3 | 1.030, 0 |
| `vm-unlike-jobs` | 1.471, 15 | 1.407, 8 |
| `unlike` | 1.442, 0 | 1.433, 1 |
| `long-trip` | 1.417, 26 | 1.409, 34 |
| `policer` | 1.386, 6 | 1.292, 16 |

## What failed

| Attempt | Result |
| --- | --- |
| Telling hosts' noise from the flows' own by the least delay in a drain | The floor is too loose. Noisy paths returned to it as often as quiet ones. |
| Dips as well as spikes, second and third differences, and clipped means | They vary half as much, but a quiet link of 100 Mbit/s then reads as high as a virtual machine. |
| Counting only samples behind a short queue, or on a level one | The same disagreement |
| Batches of at most 60 µs | 157 late for 119. Timers set a batch's size. |
| Deducting a part of the flow's own batch | `vm-caps` went from 1.04 to 1.11. |
| Bounding a packet's time by the least gap ever seen | One chance gap doubled a flow's level for good. |
| **A level of at most 4 ms** | It was best on every simulated row. Between 32 real machines, 20 to 24 of 445 calls were late, for at most 2 before. Their delay stays up by 5 to 14 ms for 50 ms, which the traces lack. A second step now reaches 16 ms. |

The way back and the hosts' own timestamps were not built. A ring loads the way back too, and a tunnel's delay does not show in timers. Probes go only while nothing is in flight, so flows do not send them alike.

**Wrong guesses.** The dead band seemed harmless, but it multiplies every difference: 4% more noise was 20% more level. And the flows' own noise seemed to come from neighbours' packets. A third of it was the loop answering its own timers.

## What is left

- **No statistic tells a slow quiet link from a calm virtual machine.** Flows there disagree by 20% to 35%. On a noisy link of 100 Mbit/s, a job that is born beside a restless one can take over ten shares, since it cannot bound a packet's time.
- **Unlike jobs on 3 to 8 ms** have about as many late bursts as under release 0.5. A burst of four round trips ends before any weight acts.
