# Small sends of many ranks starved a neighbour

## Found by

A tester of the limits.

## How it showed

Twenty workers kept sending 32 KiB to one rank. A neighbour's burst took 14 to 30 s, against a bound of 2.7 s.

## Cause

Every message of up to 32 KiB travelled with its request on the urgent stream, outside congestion control.

## Fix

A send brings its data along only while that leaves at most 32 KiB unacknowledged toward its peer. The others wait for their receives and go as bulk data. Later small ones follow them, so that receives still end in order. Messages of up to 128 bytes hold nothing back, and neither do those in shared memory.

With this alone, the neighbour's slowest burst took 1.1 s. Simulated, it fell from 2.7 to 4.0 equal shares to under 0.8.

That was not enough behind a buffer of 100 ms, where nothing is lost. Workers that each awaited 32 KiB kept a queue standing, and the neighbour took 15 to 20 shares. So for a second after a round trip has been 2 ms over its least, only 1 KiB may be under way. Those cases then took 0.3 to 0.4. Halving the urgent window on loss did not help, since such senders keep a queue at any window.

Held messages first shared the large ones' stream, and a tester saw 8 bytes wait 4.8 s behind one. They now have their own.

**Wrong guess:** that a held message should suggest a burst, as a large one does. A steady stream of them then looked like one burst that was always about to finish, and the neighbour took 10 to 13 shares.

## Cost

Microseconds for each message over loopback UDP, in three alternating runs on a busy machine:

| Messages at a time | Before | Now |
| --- | --- | --- |
| 256 of 1 KiB | 22 to 25 | 27 to 34 |
| 16 of 8 KiB | 18 to 23 | 24 to 40 |
| 1 of 32 KiB | 52 to 54 | 47 to 80 |
| 2 of 32 KiB | 41 to 43 | 53 to 72 |
| 16 of 32 KiB | 45 to 70 | 45 to 48 |

On a long path, a held message takes one round trip more, but is no longer limited to 36 KiB for each.

## What is left

Requests, messages of up to 128 bytes and small collectives still bypass congestion control. Simulated, twenty workers with 256 such messages each in flight held the neighbour for 2 to 3 shares.

## Test

`SmallMessages.*` and `sharing/small-sends-of-many-ranks-starve-a-neighbour`.
