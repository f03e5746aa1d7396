# Discounts for crowds hid TCP from jobs that state a fast NIC

**This is open, and a regression since release 0.4.**

## Found by

The first whole run of the quiet reproducers since that release.

## How it showed

In `sharing/tcp-starves-jobs-that-state-a-fast-nic`, 62 of 282 bursts were late in seven runs on real sockets, against 30 of 389 in six runs of 0.4.
The simulator shows the opposite: 31 of 2,902 against 103 of 2,803.

## Cause

Twelve of the law's changes were switched off at random, in 120 real runs. Only two mattered: the discount of [overflows on a long path](floods-were-taken-for-tcp.md), and those of a crowd's start and short queue.
With both, 19% of the bursts were late. Without the first it was 12%, without the second 18%, and without either 2.5%.

A run is either good or bad throughout. The likely reason is that a flow which is slow to suspect TCP takes its first small share for the link's rate, and sizes all later claims by that. This was not traced.

## Attempts

The first three apply only to a flow that was told its NIC's rate and has not yet seen the link. Each real figure is from 8 or 16 runs, and each simulated one from 48 fresh seeds.

| Attempt | Late on real sockets | Late in `overload`, of 13,700 |
| --- | --- | --- |
| None | 19% | 162 |
| No discount for a long path | 10% | 192, with an error of 26 |
| Nor for the overflows of a start | 1.6% | 357 |
| Only the latter | 12% | |
| A flow does not learn the link within 0.3 s of an overflow | 7% | 240 |
| That, and no discount for a long path | 4% | |

The second row passed all simulated tests, but its gain did not repeat. In 24 further runs of each build, by turns, 210 of 1,263 bursts were late with it and 208 of 1,346 without.
So it was not kept, and the other figures from 8 runs are as uncertain. The third row is the best lead, but it doubles the late bursts of `overload`.

## Test

That script, which is listed as open. It can exit with 4, since it allows a fifth of the bursts to be late.
