# The urgency law, in packets

[The fluid model](urgency-in-the-fluid-model.md) chose the terms. This page is about what changed once they met real queues,
and how the constants were set. [A flatter law](flatter-shares.md) has since replaced this one. All figures are from the packet simulator unless they say otherwise.

## What the starting law got wrong

- **Its range did not fit the buffer.** Weights up to e^12 at an exponent of 3 ask for a queue of 55 base delays in a buffer of
  30. mesh-200 lost 3% of its packets, and a crowd of short bursts 22%. So the law is now written as a delay, the tolerance,
  in fractions of the buffer, with a soft top at 0.38. That is the one rule for its constants.
- **Its bottom was in the noise.** Real rack-scale ran at 1.11 to 1.12 while the simulator gave 1.03. A burst began with a
  tolerance of 290 us, and a busy host adds 100 to 200. Doubling the base gave 1.07 on real processes, and 1.04 to 1.06 with
  the rest of the law. Since then every search has included a ring with noisy hosts.
- **A job on three links stayed out of step** on about two runs in three (1.08 over ten). A steeper progress term fixed that
  (1.02), and so did the history term (1.03). The first alone made the worst burst of a mesh 2.2 times its replay time.

## The guard of the bound

Lateness alone is the wrong trigger. On an overloaded link every burst is four solo times late and none is in danger, while
on a mesh two can break the bound. The guard instead counts the pace that fair sharing would give at best, and lowers that
to what recent bursts have shown. Two runs each of mesh-200, cut to 24 s:

| guard | slowdown | bursts over the bound | worst |
| --- | --- | --- | --- |
| none | 1.264 | 13 | 1.62 |
| gain 2 from 30% behind | 1.269 | 2 | 1.52 |
| gain 5 from 30% | 1.278 | 12 | 1.95 |
| gain 5 from 15% | 1.299 | 21 | 1.75 |
| gain 3 from 30%, not lowered by recent bursts | 1.271 | 9 | 1.98 |

**A stronger guard breaks the bound more often.** The bursts that it lifts push others over. No setting that was tried reached
zero on mesh-200 within the slowdown target. Without the progress term it does reach zero, at 1.33.

The guard also fought the lead term: a flow that gave way because its job's slowest worker was behind then counted as late
itself. Excusing three times its lead took a small fragmented cluster from 1.358 to 1.310 (12 runs each). **That did not carry
over to full size:** larchmont-fragmented gave 1.376 before (one seed) and 1.38 to 1.40 after. With no guard at all it gives 1.365,
and with an exponent of 2.2 and a stronger lead term 1.386, so its target of 1.36 was not reached. The fluid model gives 1.32.

## Setting the constants

Two evolution strategies in packets got nowhere: a generation took 15 to 70 s, and a small mesh varies by 0.015 from run to
run, more than most constants matter. Both also drifted to low tolerances that suit quiet hosts and fail on noisy ones.

What worked was a sensitivity table. Every constant is moved up or down at random, the same scenario and seed is played with
that draw and with its mirror image, and the differences are regressed on the signs, separately for seven kinds of scenario.
About 2,000 pairs gave each constant's effect on each kind to within about 0.001. It shows the conflicts that a single score
hides. Two rounds of it, each followed by a few hand-picked points, gave the constants.

The shipped scenarios and generated seeds up to 200 were used for this, so the table's figures on them are not out of sample.
Seeds 1000 to 1399 were played once each on earlier laws, and 1400 to 1599 on the final one.

## Ablation

Each cell is the mean slowdown of four runs, two with random starts, on shortened scenarios. In brackets are the worst burst
over its replay time and, after a colon, how many bursts broke a bound. This was measured before the excuse for the lead.

| | four-jobs | three-bottlenecks | mice-and-elephants | mixed-cluster | mesh-200 | small fragmented | overload |
| --- | --- | --- | --- | --- | --- | --- | --- |
| whole | 1.015 | 1.016 (1.41) | 1.099 | 1.149 (1.44) | 1.264 (2.15: 19) | 1.318 | 1.926 |
| no progress | **1.040** | **1.147** (1.56: 1) | **1.159** | 1.155 (1.88: 8) | **1.326** (1.47) | **1.489** | 1.904 |
| no age | 1.015 | 1.016 (1.45) | 1.096 | 1.149 (1.54: 1) | 1.263 (1.93: 29) | 1.347 | 1.930 |
| no size | 1.015 | 1.018 (1.42) | **1.141** | **1.175** (1.98: 28) | 1.266 (1.66: 20) | 1.375 | 1.926 |
| no history | 1.015 | 1.028 (1.93: 5) | 1.099 | 1.148 (1.46) | 1.271 (1.75: **53**) | 1.357 | 1.934 |
| no lead | 1.015 | 1.016 (1.41) | 1.099 | 1.152 (1.44) | 1.264 (2.15: 19) | 1.364 | 1.926 |
| no guard of the bound | 1.015 | 1.018 (1.67: 1) | 1.099 | 1.153 (1.54: 1) | 1.259 (2.56: **167**) | 1.294 | 1.924 |
| no least tolerance | 1.015 | 1.017 (1.41) | 1.101 | 1.150 (1.40) | 1.265 (1.70: 13) | 1.383 | 1.949 |
| no starvation guard | 1.015 | 1.017 (1.41) | 1.099 | 1.149 (1.44) | 1.266 (1.68: 12) | 1.313 | 1.918 |

Age is the weakest term now that the guard exists. The starvation guard only costs here; it is for [CUBIC](beside-cubic.md).

## Tried and dropped

- **A term against a flow's recent rate** cut the mesh's tail, but cost noisy rings and the three-link job 0.015 for each 0.3.
- **Lowering the top after heavy loss** ([adaptive-top.patch](alternatives/adaptive-top.patch)), for the generated scenarios
  that break the bound. It doubled the bursts over equal share (121 to 243 on the 36 worst), probably because a lower top starves
  more flows and sets off the starvation guard. With that guard off, a fixed top of 0.22 cut them from 79 to 30, but leaves the
  three-link job out of step.

## What is left

The bound fails most in crowds: many flows, bursts shorter than the buffer, links slower than the NIC. `fair` fails there too,
but a third as often. The promising direction is to fade into `fair` where the queue is always long, by a signal that all flows
on a link share. Loss is not that signal, since each flow meets it by chance.
