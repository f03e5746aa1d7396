# Polling before a sleep

## The problem

Waking a thread takes 20 to 50 µs on these virtual machines. That was four fifths of a round trip of 64 bytes, which took 1.26 to 1.37 times
TCP's. At true rates it is also a large part of a switch's buffer, so a paced sender that sleeps leaves its link idle.

Polling cures both, but it must not cost a host that has no spare core, and must not make idle or slow ranks burn one.

## When to poll

| Rule | Verdict |
| --- | --- |
| For 200 µs after any datagram | The prototype, and not kept. At 1 Gbit/s a datagram comes about that often, and heartbeats would cost an idle rank too. |
| After waits that were short | Not built. A receiver of small messages at 1 Gbit/s has only short waits. |
| **For 200 µs after the application has sent a small message** | Kept. Only then is a reply likely. Each miss doubles the number of messages that are passed over, up to 255. |
| **While a fast flow has data** | Kept. The controller says which flows are fast, and the simulator follows the same rule. |

Round trips of 64 bytes in µs, as the medians of three rounds on a Zen 5 whose other cores were busy:

| Cores | TCP | Blocking, before | After | Event loop, before | After |
| --- | --- | --- | --- | --- | --- |
| One for each end | 74, 82 | 102 | 19 | 81 | 16 |
| One for both | 15 | 27 | 27 | 22 | 21 |
| One for each end, with a busy loop on it | 53 | 71 | 71 | 66 | 61 |
| One for each end, with 16 KB | 78 | 107 | 53 | 78 | 34 |

With both ends on one core, the blocking calls' 99th percentile rose from 92 to 164 µs. Beside busy loops it stayed at 4.2 ms. These runs had
the first of the rules below.

## Whether the core is spare

A thread that polls yields before each idle pass. If a busy neighbour takes the core, the thread loses a whole time slice, where one that slept
would have run at once. So after such a loss it rests for 30 times as long, and four times longer again if the next trial fails too, up to 3 s.
On a core that is always busy, that takes the loss from 3% of the time to under 0.2%, in a model.

A CPU quota does not show in a yield. A process does not poll under a quota of less than two cores, nor for 30 s after its control group was throttled.
That rule was tested only on made-up files.

**A wrong guess: that short losses should add up.** The first version stopped polling when other threads took over 3% of the core, in yields of 20 µs
or more. Small collectives became two to three times slower. These are ms for an all-to-all of 4 KB, with four ranks on four cores:

| Rule | This rule | The old library, in the same runs |
| --- | --- | --- |
| Losses add up, and 3% is forgiven | 0.41 | 0.12 |
| A third is forgiven | 0.49, 0.65 | 0.30, 0.20 |
| **Only one loss of over 300 µs counts** | 0.26, 0.29 | 0.20, 0.27 |

A rank's own background thread passed for a rival. Two ranks that wake on one core probably did too, and only while both stay runnable does the scheduler part them.

## Shares

The fear was that polling would buy a share. In the simulator it lost one: at 25 Gbit/s under `fair`, a host that polled got 0.34 to 0.37 of the bytes of one that
slept, or 0.53 to 0.58 with no stated rate. The sleeper's late timers raised its jitter, and so its bid. With the grain left out of a fast flow's jitter, one seed gave 0.93 and 1.01.
[The test](alternatives/polling-share-test.patch) needs that change to the law. This was not measured on real sockets.

## Not reached

A rank at 1 Gbit/s never polls for its pacer, but neither did it get cheaper. A DDP rank of `bench/training/real_jobs.py like` took 7.7 s of CPU to Gloo's 2.9,
in one run each before the price law, where the aim was 1.3 times. Thirty sums of 12 MB took 1.1 s of CPU and 8,400 wake-ups, and the
profile is flat: 55% in the kernel, 24% in the library and 14% in the cipher. Fewer wake-ups need batches of a millisecond, which the control law would have to bear.
