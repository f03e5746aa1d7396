# Gaps between the interfaces

## The problem

Large transfers had been tuned, but the interfaces had never been timed side by side on other sizes. Unless a table says Zen 3, figures are from 12 reserved cores of
a busy Zen 5 virtual machine. Runs there differ by a quarter, so variants ran by turns, and a ratio is the median of 5 to 11 pairs.

| Both ends in one process, µs | C++ | C | Python | asyncio |
| --- | --- | --- | --- | --- |
| One message of 300 bytes, acknowledged | 62 | 78 | 185 | 208 |
| 200 of them | 886 | 904 | 3,495 | 5,041 |
| 50 of 70 KB | 4,904 | 3,841 | 5,760 | 6,075 |
| One of 3 MB | 1,704 | 1,515 | 1,695 | 2,037 |
| One of 200 MB | 21,256 | 21,117 | 19,970 | 21,470 |

So 3.5 MB took three times as long in medium messages as in one, in every language. Between two Python processes, a loop of 70 KB messages carried 9 Gbit/s, where TCP carried 28.

## Loops of calls

A quick run of calls serves the endpoint itself. These loops never counted as runs, because the library's own time counted as a gap between calls: copying a message, or
waiting for the background thread's pass. So each call fought that thread for the core.

| Time for a message from Python, over that before | 300 B | 9 KB | 70 KB | 400 KB |
| --- | --- | --- | --- | --- |
| **Only the application's time is a gap** | 1.12 | 0.62 | 0.74 | 0.95 |
| That, and a run may be held for 500 µs, which sets fewer timers | 0.70 | 0.46 | 0.58 | 0.94 |
| **That, but the run must earn the longer hold** | 0.88 | 0.70 | 0.50 | 1.04 |
| The background thread checks whether its pause was renewed | 1.06 | 0.96 | 0.97 | 1.10 |
| A receiver reads its socket less often | | 0.98 | 0.95 | 0.97 |

Only two read-only calls are left out of a gap. Otherwise a thread that spins on `try_receive` would seem to be in a run, and its replies would be held.

On an idle Zen 3, in three alternating runs, C++ carried messages of 20 KB at 15.9, 16.2 and 16.9 Gbit/s before, and 22.9, 24.4 and 22.0 after.
**Python's gain did not leave the noise there:** 5 KB took 61, 42 and 29 µs before, and 29, 25 and 35 after, and 110 KB took 114 in both medians.
Its calls are probably more than 10 µs apart on that processor.

Messages of 400 KB lose a third of their time to `malloc`, which returns their memory to the kernel and faults it in again. A higher trim threshold removed that,
but it belongs to the application. A pool of buffers was not built.

`send` of a small file takes 0.18 s, of which 0.15 s is [the receiver's linger](digest-on-lanes.md). That stays.

## The plugin's half rate

With slices of 128 KB, a third of the runs on Zen 3 made 9 to 18 Gbit/s in place of about 26. On Zen 5, about 150 runs showed no second mode. Seven guesses were tried there first:

| Guess | Rate over that before |
| --- | --- |
| Replies at least 20 or 40 µs apart | 0.99, 1.02 |
| The serving thread steals no tasks | 1.01 |
| Twice as many tasks for each lane | 0.97 |
| Reads spread over both lanes | 1.02 |
| Lanes keep reading after an empty read | 1.03 |
| All together | 1.01 |

Then the flow's time was traced on Zen 3. A slow flow was paced at 51 Gbit/s, carried 9, and spent 93% of its time "waiting for the pacer". Its lead was less than one batch, so after each send
the next was due a few microseconds later. The core's clock still stood at the start of that send, so a thread that never rested seemed idle, and woke no lane. `Reactor::poll` now reads the clock.

| Gbit/s each way on Zen 3, in 30 runs each, ten at a time by turns | Slowest five | Median | Fastest |
| --- | --- | --- | --- |
| Before | 12, 14, 17, 17, 21 | 29 | 35 |
| After | 25, 27, 28, 28, 28 | 30 | 36 |

So short a lead needs a learned buffer of under 40 µs, on a path that has no queue. The likely cause is a spurious loss, which this trace did not record.

## Tried, and not built

**A smaller window toward a receiver that is behind.** A cap of 3 MB gave one rank on six cores 53 to 54 Gbit/s, against 47 to 52, and 1.5 MB gave 45 to 51. One lane and three gained nothing from 1, 2 or 4 MB.

**Lanes that sleep unless they work half of the time.** An all-reduce that fills 10 Gbit/s takes 2.5 times Gloo's CPU time, and a third of that is polling. The rule cut 213 ms to 184, and at 25 Gbit/s
478 to 449. Its effect on shares was not checked, so it is [a patch](alternatives/thrifty-lanes.patch).

**Larger batches at 1 Gbit/s.** With four DDP jobs on the link, a rank took 3.2 to 3.5 s of CPU to Gloo's 1.0. A third of the transport's part is sends and a fifth is wake-ups. Batches of up to 1 and 2 ms
gave 2.5 and 2.1 s, in one run each, and the jobs took 23.8 and 20.7 s in place of 20.5. Even that misses the aim of 1.3 times Gloo's.
