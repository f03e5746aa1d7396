# Sharper turns for jobs whose workers all send

larchmont-fragmented stood at 1.38 against a target of 1.36, through two laws. Every search over all scenarios left it there, so we
took that for a limit. It was only a compromise. A search on small fragmented clusters **alone** (20 rings in 25 racks) went from
1.321 to 1.250 in 1,000 steps, with 2 late bursts in 32 runs. It tripled the remainder term and more than doubled the progress.

The same constants ruin everything with one flow to a job:

| simulated, slowdown (late bursts) | small fragmented | small meshes | 127 hard generated |
| --- | --- | --- | --- |
| the common law | 1.321 (0) | 1.263 (2) | 1.287 (754) |
| tuned on fragmented clusters alone | 1.250 (2) | 1.297 (2,113) | 1.321 (1,435) |

A ring needs all its links at once, so half of one is worth nothing to it. And its fair time is set by its worst link, so it has slack
that a single flow lacks. A sender can tell which kind it is: its acks carry [rumours](job-progress.md) only if the receiver is
sending too. So those flows get terms of their own. [Ten were searched](alternatives/urgency/joint-family.cpp).

| for joint bursts | small fragmented | mixed-cluster | hard: late bursts |
| --- | --- | --- | --- |
| nothing | 1.327 | 1.151 (short) | 668 |
| progress and start, as a search over everything left them | 1.309 | 1.152 | 669 |
| twice that, with less for starvation, and a steeper power | 1.263 | 1.155 | 919 |
| all ten, searched with mixed-cluster weighted most | 1.307 | 1.148 | 703 |
| progress 1.5, size 1.5, base -1.3 | 1.297 | 1.149 (short) | 672 |
| the same with size 2.5, and less for starvation | 1.281 | 1.149 (short) | 788 |

We took three terms, between the last two rows. Progress serves the fragmented clusters, and size wins back what that costs
mixed-cluster. On 400 other generated scenarios they cost about a tenth more late bursts (1,076 for 943), which is near the noise.
The stretch target of 1.25 is within reach of a sharper law, but not together with the bound.

## Real hosts paid for it

On real processes rack-scale went from 1.067 to 1.103 (three runs of 9 s each, side by side). The simulator with noisy hosts had shown nothing.
The lower start put a ring's new bursts on the floor of the tolerance, 77 us, and the hosts' jitter was 81.

| for joint bursts | real rack-scale, against the old law beside it | small fragmented, simulated |
| --- | --- | --- |
| as above | 1.10 to 1.12, against 1.07 | 1.285 to 1.295 |
| a base of -0.5 or -0.6 | 1.073, against 1.067 | 1.312 |
| a floor of 1.4% or 2% of the budget | 1.074 and 1.047, against 1.067 and 1.048 | 1.320 and 1.310 |
| the floor plus the path's jitter | not measured: the machine was overloaded | 1.314 |
| **the floor plus twice the least jitter of the last burst** | 1.063, against 1.065 | 1.313 |

Other flows' batches read as jitter too, so we took the least of a burst, and expected that to cost nothing in the simulator. It costs about as much
as a fixed floor. We kept it because it follows the hosts, where a fixed floor would be fitted to one machine.

At full size, larchmont-fragmented had 1.349 without it, with or without random starts. With it, it has 1.344 and 1.361, and the seeds lie further apart.
At full length on 32 cores, real rack-scale gave 1.090 once. Run in turn with the old law it gave 1.067 against 1.083, and then, both distrusting
the machine, 1.126 against 1.210.

## What did not work

mixed-cluster would not move: twelve further changes all gave 1.149 to 1.151.

We had hoped to read a ring's width from the rumour's hops. Progress only rises, so older news is always lower, and a ring of two
looks as deep as a ring of fifty.
