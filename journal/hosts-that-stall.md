# A wider window and a gentler lead on hosts that stall

**The problem.** On 32 virtual machines, a lone ring of 8 took 1.5 to 2.3 times its limit, and CUBIC's 1.1 to 1.5. [Two earlier runs](many-jobs-on-many-machines.md) had gained from a higher level, a wider window and a gentler lead together.
No simulation or rig shows that loss, so 32 machines of four cores, capped at 200 Mbit/s, played [each change](alternatives/trials-on-noisy-hosts.patch) by turns with CUBIC.

The worst machine had 11% to 27% of its time stolen under lone rings, and 37% to 51% under three. That grew during the hour, so compare only within a column.

## Lone rings

Cells give the slowdown. The last column is the mean of three runs, and the others are one run each.

| | First round | Second | Third |
| --- | --- | --- | --- |
| CUBIC | 1.04, 1.03 | 1.08, 1.07 | 1.10 |
| The law as it was | 1.17 | 1.23 | 1.32 |
| 3 times the window | 1.13 | | |
| A quarter of the lead's slope | 1.17 | | |
| Twice the level | 1.09 | | |
| No drains and no deference | 1.12 | | |
| A level of at least 15 ms | | 1.21 | |
| Batches of 2.6 ms, to wake the hosts less often | | 1.23 | |
| **The window and the lead** | | | **1.30** |
| Those with a level of at least 15 ms | | 1.11 | |
| Those with twice the level | 1.11 | | 1.24 |
| The window and twice the level | | | 1.27 |
| The lead, and 10 times as long without an ack, in place of the window | | | 1.39 |

With a level of 40 ms, the window, no lead, no drains and a full opening, the rings ran at 1.087 beside CUBIC's 1.086. So the protocol costs nothing. **What a lone ring needs there is a standing queue of 20 to 35 ms,** as CUBIC keeps, because its hosts stall for that long.

## Three rings on each host

One run each.

| | Slowdown | Late calls, of about 480 |
| --- | --- | --- |
| CUBIC | 1.42, 1.49 | 0, 0 |
| The law as it was | 1.51 | 8 |
| The window, the lead and twice the level | 1.41 | 0 |
| The window and the lead, 15 ms, no drains or deference | 1.45 | 3 |
| That with a full opening | 1.43 | 0 |
| The window, 15 ms, and news in rings in place of the gentler lead | 1.40; 1.50 with large batches and drains | 0; 9 |
| A level of 6 ms | 1.50 | 6 |
| A level of 3 ms above a fixed 6 ms | 1.47, 1.45 | 4, 5 |
| A level of 10 ms on a curve twice as steep | 1.48 | 18 |

The last four rows have the window too. **No variant took turns.** The traces show why. Acks wait in the queues of the way back, so with such levels a round trip takes 40 to 100 ms, and a burst of 300 ms is over before weights have acted.
With lower levels, stalls idle the link. And the worst hosts carried well under their cap, so their links were overloaded, which no order can mend.

My wrong guesses were that a fixed queue under a low level would give both, and that our many small batches cause the stolen time. We send a tenth more packets than TCP, and larger batches changed neither.

## The choice

The window and the lead are adopted, in full from 200 µs of noise on, and not at all below 60 µs. By themselves they gained little in the third round, which is within its scatter. But every good run had them, and the simulator shows no cost.

The higher level is not. It gained most here, but it overflows the simulator's buffers of 30 ms, and widens the gap between flows that measure unlike noise. The bound comes first.

| Scorecard, seeds 1500 to 1505 | Before | The lead alone | **Both** | Both, and 140 stolen levels for 60 |
| --- | --- | --- | --- | --- |
| `vm-usual` | 1.052 | 1.052 | 1.042 | 1.064 |
| `vm-stolen` | 1.051 | 1.040 | 1.057 | 1.095, with 4% lost and 0.5% late |
| `vm-unlike-noise` | 1.100 | 1.088 | 1.082 | 1.069 |
| `vm-lone`: the worst burst, in equal-share times | 1.86 | 1.92 | 1.79 | 5.68 |
| `tcp-vm`: late bursts | 6.8% | 10.7% | 4.4% | 3.6% |

**What stands in the way:** a job cannot tell whether it is alone, so it cannot keep TCP's queue only then. And a price cannot be read through noise that is as long as a tenth of the burst.
