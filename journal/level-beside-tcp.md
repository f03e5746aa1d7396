# The new law beside TCP

[A hard test](hard-drain-test.md) has since replaced the design that this page kept ([listing](alternatives/contest_by_suspicion.cpp)).

## The problem

The law that is to replace release 0.5's yields to delay, so it starves beside TCP. With no defence, jobs ran at slowdowns of 3.5 to 21 in the simulator.
Its prototype lifted a flow's weight behind a queue of about eight levels. That left 25% of the bursts of `tcp-1ms` late, and misfired in overloads.

**The design that was kept lets the law's level follow the queue that outlasts a drain.** It beats the two others, and release 0.5 on most rows beside TCP.
**It does not keep the bound** beside BBR, at 10 Gbit/s or on the rig's ring, and it still misfires in crowds that start together.

## The three designs

| Design | Rule |
| --- | --- |
| Level | Flows empty a long queue together. The level is 3.5 times what stays, turns are set aside, and the share is at least a third of the peak. All three grow with a mean of the signs, so nothing is switched. |
| Loss ([listing](alternatives/contest-by-loss.patch)) | A burst that has lost 0.6 solo times acts as 0.7 to 4 CUBIC flows, by its progress, until it meets a short queue. |
| Claim ([listing](alternatives/contest_by_claim.cpp)) | A failed drain opens a window of 1.3 times what the others have in flight, which then grows and shrinks as TCP's does. |

The first had three searches of its constants. The second had none, and ran on the law before its loop was damped. So the tables favour the first.

### On real sockets

Cells give the mean burst in ms and the late bursts, on seeds 1001 to 1003. The kernel fabric's cases ran by turns, for 3 s each, on five cores of a busy machine.

| Case | Level | Loss | Release 0.5 | The jobs on CUBIC |
| --- | --- | --- | --- | --- |
| `cubic-fifo:2` | 156, 173, 184; 1 of 49 | 180, 186, 190; 1 of 48 | 151, 128, 139; 1 of 53 | 147; 0 of 17 |
| `bbr-fifo:2` | 290, 317, 264; 26 of 37 | 279, 288, 283; 21 of 36 | 301, 331, 302; 30 of 36 | 244; 3 of 14 |
| `cubic-fifo:10`, one run | 237; 5 of 18 | | | 1,117; 5 of 8 |
| `bbr-fifo:10`, one run | 378; 12 of 14 | | | |
| The rig's `vm-beside-tcp` | 397 (379 to 428); 77 of 84 | 446 (417 to 471); 79 of 84 | | 219 (210 to 233); 6 of 84 |

The last column's kernel runs and the runs at 10 Gbit/s are of seed 0. Five cores are too few for 10 Gbit/s. TCP's bursts of 150 ms took at most 234, so it kept far more than half of its equal share.

### Simulated

Cells give the slowdown, the late bursts and the loss, on seeds 1001 to 1004, and two of them for `mesh-200`. The late bursts include those that the audit excuses.

| Row | Release 0.5 | Level | Loss |
| --- | --- | --- | --- |
| `tcp-1ms` | 1.255, 0, 2.5% | **1.390**, 1, 1.5% | 1.490, 7, 1.7% |
| `tcp-4ms` | 1.174, 1, 3.3% | 1.186, 0, 1.3% | 1.513, 2, 0.5% |
| `tcp-16ms` | 1.302, 3, 1.5% | 1.232, 1, 1.0% | 1.282, 2, 1.4% |
| `true-tcp` | 1.461, 7, 1.7% | 1.332, 1, 1.0% | 1.429, 5, 0.7% |
| `tcp-vm` | 1.571, 40, 3.6% | 1.285, 23, 1.8% | 1.296, 15, 1.4% |
| `tcp-gone` | 1.534, 2, 2.3% | 1.533, 2, 2.7% | 1.513, 0, 1.7% |
| `route-change` | 1.238, 0, 1.1% | 1.259, 0, 0.3% | 1.287, 3, 2.1% |
| `overloaded` | 1.470, 2, 0% | 1.461, **23**, 0.4% | 1.500, 58, 1.9% |
| `crowd` | 1.243, 0, 0.7% | 1.180, **15**, 1.2% | 1.337, 5, 5.7% |
| `mesh-200` | 1.284, 0, 0% | **1.338**, 1, 0.9% | 1.385, 2, 3.7% |
| `chain` | 1.520, 0, 0% | 1.515, 0, 0% | 1.531, 1, 1.3% |
| `unlike` | 1.298, 0, 0% | 1.297, 0, 0% | 1.319, 4, 1.7% |
| `equal` | 1.018, 0, 0% | 1.038, 0, 0% | 1.128, 0, 1.1% |
| `vm-caps` | 1.336, 1, 0% | 1.059, 0, 0% | 1.446, 0, 9.1% |

The rows without TCP measure the whole law. On tuning seeds, `crowd` gave 1.14 with 9 late bursts when the signs of TCP were ignored, and 1.27 with 11 when they were not.

Competing by loss ruins turns, since every first collision makes bursts late. The claim was measured only on tuning seeds, under an earlier law. With quick drains it left 1, 4 and 9 bursts late in `tcp-4ms`, `tcp-16ms` and `true-tcp`.
But it lost 19% of the packets of an overload and 36% of a crowd's, as each false claim convicted its neighbours. With that loss cut to about 2%, 21, 9 and 32 were late on fewer seeds.

## What each part gained

These are tuning seeds, and the law changed between rows, so compare only within a row.

| Part | Without it | With it |
| --- | --- | --- |
| Flows join a drain when the queue falls | An overload loses 3.9%. | 0.7% |
| No drain before 0.7 solo times | `long-bursts` 1.055, `vm-caps` 1.060 | 1.016, 1.019, with one solo time |
| A late burst counts as a sign | `bbr-fifo:2`: 16 of 20 late | 3 of 24, with twice today's gain and no trust |
| A burst that opens behind a queue, after a slow one, counts as a sign | The rig: 376 ms | 304 ms, before trust was added |
| Trust from drains that succeed | An overload loses 12.5%, and a crowd on fast NICs 20%. | 3.4% and 3.1%, but 6 late for none beside TCP on 1 ms |
| Overflows take trust away, and a competing flow ignores TCP's own falls | One job on 1 ms: 3 of 56 late | 0 of 59 |
| Signs count less on several trunks | `mesh-200` 1.391 with 16 late, `chain` 1.872 | 1.326 with 4, and 1.771 |
| A packet's time on the link is at most the round trip | A starved flow's peak hid the queue, and a first burst took 9.6 equal shares. | At most 1.3 in 756 bursts |

## Wrong guesses

- **TCP holds a standing queue.** Kernel TCP whose NIC is as fast as the link keeps whatever we add, and empties the queue at each overflow. A ring of TCP moves its queue from host to host. Drains succeed by chance beside both, and the simulator's TCP hid that.
- **A fall that a flow follows is evidence.** Beside TCP it succeeds by construction.
- **Drains are free.** Every few milliseconds they cost 0.02 to 0.04 on most rows. Freezing the law during them cost as much as letting it aim at zero.
- **Fewer false falls would help.** A margin against them raised an overload's loss from 2.2% to 3.9%. They are how a starved flow's drain spreads.
- **Jumping to the curve's rate,** and opening at the peak, each made jobs beside TCP 2% slower. A search reduced a floor by the curve to a plain third.
- **The link's rate is what the rig lacks.** Stating it gave 435 ms. Forcing the contest gave 327, and 287 with a fast opening too, against CUBIC's 246. So the target is within reach, and detection is what fails.
- **A cut for loss that fades faster beside TCP** took four simulated jobs on 1 ms from 1.57 to 1.46, and `bbr-fifo:2` from 300 ms to 338.

## What is left

- Haste trades first bursts against crowds. With 0.7 in place of 0.45, four jobs on 16 ms had no late burst for 7, and a crowd on fast NICs had 90 for 12. A flow needs to tell a crowd's first overflow from TCP's by something else, such as the number of its job's senders.
- Beside BBR a flow sits at its floor, and delivers less than that. Its peak is half of the link's rate. Above 3 Gbit/s, a full buffer can also take every packet for 100 ms, as it does to jobs on CUBIC.
- On the rig, chance successes earn trust, and TCP's bursts raise the noise below which a queue counts as empty.
- It has about 40 named constants, where about ten were meant.
