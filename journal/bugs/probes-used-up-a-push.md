# Probes used up a policer while a flow measured it

## Found by

`LimitOnPackets.IsNotUsedUpByProbes`, which failed when a stream's first frame became a few bytes shorter.

## Cause

The gap between probes followed the flow's limit, which is four times the policer's rate during a push, and more after a flood. Behind a limit on packets, probes then took two thirds of what passed.
The push measured the remaining third, and the flow crawled for a second.

## Fix

The gap follows the rate that has come through, and allows one probe in 16 packets. The table gives the longest of five bursts that ideally take 1.9 s, over 12 lengths of the stream's name, simulated.

| Packets a second | 200 | 300 | 500 | 700 | 1,000 | 3,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 2.91 | 2.96 | 2.61 | 3.40 | 2.64 | 2.04 |
| By the rate that came through, one in 4 | 3.08 | 2.43 | 2.18 | 2.28 | 2.18 | 1.94 |
| One in 8 | 2.79 | 2.44 | 2.39 | 2.49 | 2.29 | 1.92 |
| One in 16 | 2.54 | 2.22 | 2.08 | 1.98 | 2.02 | 2.17 |

## Cost

Behind a policer of 100 Mbit/s, a lost tail waits 2 ms for its probe, and not 0.5.

## Test

The same, unchanged.
