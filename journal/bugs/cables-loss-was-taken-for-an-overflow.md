# A bad cable's loss was taken for an overflow

## Found by

The tester of timing, and traces of that script on a busy machine.

## How it showed

With 25% random loss, a lone job's bursts took up to 2.7 times their time whenever the hosts were noisy
(`sharing/heavy-random-loss-is-taken-for-a-policer`).

## Cause

Any loss within a round trip of a queue counted as an overflow, and noise or a neighbour makes small queues. Each such loss cut the bid. It was also hidden
from the test for a policer, whose spans then looked clean: the flow forgot the cable, or took slowing down for a cure and kept a limit. Losses that were
reported a span late did the same, and so did a slow flow's span of 16 packets, by chance.

## Fix

While a cable is known or being tested for, its loss is expected, even behind a short queue. Loss beyond the cable's, or behind a nearly full buffer, is an overflow as before. A lossy span
restores what a clean one took from the estimate, and a cure takes 48 packets.

The script had 11 late bursts of 139 before and 1 of 159 after, in ten runs each side by side, before the exception for a nearly full buffer. In 100 unseen random sets with 10% to 40% loss, a lone job went from 235 late
bursts of 1,149 to 122 of 1,296, and pairs from 165 of 1,553 to 82 of 1,741. The rest is **still open**. The worst are the first bursts of flows that state no rate
on round trips of 18 ms, since loss slows their start.

## Cost

On a bad cable, a light overflow no longer cuts the bid. In 100 sets on buffers of 0.3 to 2 ms with no such cable, 324 bursts of 12,687 were late, against 294
of 12,660, and in 40 others 91 against 98.

## Test

`Law.DoesNotCutItsBidForABadCablesLossBehindAQueue`, `Policed.KeepsInMindACableWhoseLossesAreReportedLate` and
`Policed.DoesNotTakeAFewLuckyPacketsOfASlowFlowForACure`. Each fails without the fix.

## Tried and failed

Without that exception the random sets had only 71 and 45 late bursts, but real overflows were hidden. Four equal jobs with 30% loss on a 2 ms buffer then had
54 late bursts of 1,079. They now have 7 of 1,084, and had 1 of 1,739 before the fix. On a 5 ms buffer those counts are 33 of 269, 3 of 260 and none.

Expecting loss only once the cable was known, and not during the test, left pairs with nearly twice as many late bursts.
