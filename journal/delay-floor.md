# Measuring a queue of a few hundred microseconds

Every share in this transport comes from one number, the forward queueing delay. The law raises it to a power, so a
flow that misreads it by 10% gets a third more or less than it should. Five biases turned up, each found by its effect.

## 1. Packet size looks like a queue

The prototype took the base delay as the least ever seen. But the scaled scenarios have 100 Mbit/s links, where a
full packet takes 120 us a hop and a probe 4 us. Over five hops that is 600 us, twice a young burst's tolerance. A
batch's last packet waits for the others as well.

| option | result |
| --- | --- |
| One base for all sizes | Not built: the error above is larger than the signal |
| Time only tiny probes, one before each batch | Not built: it doubles the kernel buffers, which is what CPU time follows |
| Time a batch's first packet | Not built: receive offload stamps a merged batch once, by its first packet on some hosts and its last on others |
| A floor by size, learned from data, capped at 8 hops | Built first. A flow that had never met an empty path read 50 us too little at 1 Gbit/s |
| The same, with its slope from probes of two sizes | **Chosen** |

The fourth hurt the baseline most. `fair` should leave two jobs at the offset where they start, which gives a slowdown
near 1.47 on two-jobs. It gave **1.025**: the job with the worse floor read less queue, took 7% more, and the offset
grew by up to 13 ms an iteration. Our "fair" policy was taking turns. With probes of 50 and 540 bytes sent while the
flow is idle, and a slower start of the price removed, the offset moves by under 1.5 ms an iteration and two-jobs gives 1.45.

## 2. A newcomer's window ignored the way back

`fair` on rack-scale gave 1.06 against the fluid model's 1.51. In a ring, acks queue behind other jobs' data. A new
burst assumed the empty path's round trip and corrected that by an eighth each round trip, so it was short of window
for 25 ms, and the incumbents gained. Taking the rest of the round trip from the burst's first sample gave 1.32.

## 3. A sender's own lead looks like a queue

A sender runs ahead of its pace by four times its timers' lateness, or its NIC would idle. That lead stands in its
own NIC's queue. Real rack-scale ran at 1.11 while the simulator gave 1.03, and one ring *alone*, simulated with
100 us of lateness and 120 us of jitter, ran at 1.039. The sender knows its own backlog, so it now subtracts it: 1.032
alone. The rest came from raising the least tolerance above the noise (see [the urgency law](urgency-in-packets.md)).

The first guess was that jitter itself was the cause, amplified by the loop's slope term. Cutting that term to a
quarter changed nothing (1.040).

## 4. Clocks drift

The base of the one-way delay is not a windowed minimum. It moves only when a sample would otherwise give a negative
queue, or more queue than the whole round trip has. That comes from the prototype study and held: tight-gap with 50 ppm
of drift ran at 1.015 for 100 s.

## 5. Jitter looks like a standing queue

The floor is a minimum, so all jitter lies above it. Once its mean passes a young burst's tolerance, flows yield to a queue that is
not there, and the link idles. It showed in a simulation meant to stand for many hosts: even a ring's *fastest* flow took 75 ms,
not 65. The table is larchmont cut to 6 racks and 5 s, with 100 us links and `delay_jitter` as shown, one run each.

| reading | no jitter | 150 us | 300 us |
| --- | --- | --- | --- |
| each sample as it is | 1.031 | 1.047 | 1.101 |
| the least of the last 2 | 1.031 | 1.045 | 1.091 |
| the least of the last 3 | 1.031 | 1.044 | 1.088 |
| less 1 bend | 1.032 | 1.044 | 1.078 |
| **less 2 bends** | 1.031 | 1.041 | 1.067 |
| less 4 bends | 1.034 | 1.037 | 1.056 |
| less 2 bends, but never below the least of the last 3 | 1.033 | 1.039 | 1.075 |

A bend is the median distance of a sample from the line between its neighbours. A queue that rises or falls steadily has none, and
for the usual shapes of jitter the mean is 1.5 to 2.3 bends. The minimum filters, which were the first guess, gain little, probably since packets
keep their order, so that one late packet makes its neighbours late too. Subtracting also adds no lag to the loop.

Other flows' batches make real bends, which are discounted as well. With 2 that made no difference beyond the spread between seeds on
mixed-cluster (six seeds, 1.149 before and 1.150 after), mesh-200 (three, 1.264 and 1.260) or 30 generated scenarios. With 3 and 4, one run
each of mesh-200 lost 0.01. The variants are in [jitter-filters.patch](alternatives/jitter-filters.patch).

[The flatter law](flatter-shares.md) starts a burst at a lower tolerance, and gave 1.030, 1.045 and 1.079 on those three cases. Allowing
3 bends gave 1.030, 1.040 and 1.065, but hid too much of a real queue for the path's own test, and two tests of the bound failed with it.

## What is left

A route that grows longer reads as a queue until the floor is renewed, after 30 to 60 s. A flow that joins a link
whose queue is never short takes the least it has seen for the floor, and so reads too little by that much.
