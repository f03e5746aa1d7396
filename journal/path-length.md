# Paying for a long path

[The flatter law](flatter-shares.md) left the three-link job slow to fall in (a median of 12 to 14 iterations), and late now and then.
The cause was known: a flow pays the sum of the queues on its path. That page ends by saying that nothing in the delay can tell
three short queues from one long one. That is true. But the packet's TTL tells how many queues there could be, and costs nothing.
The receiver reads it from the Hello and returns it in the Welcome. We had not looked outside the delay.

All figures are from the packet simulator. The law moved while they were taken, so compare them only within a row or a paragraph.
"Chains" have one job across 2 to 4 links, with 2 or 3 local jobs on each. "Small meshes" are 64 jobs on a 4 by 4 torus.

## What went in

| change | evidence |
| --- | --- |
| The tolerance grows about as the number of links between routers | Chains: 56 late bursts in 100 runs became 0, and 1.028 became 1.016. Unscaled three-bottlenecks went from 1.05 to 1.08, to 1.005 |
| The exponent is 1 | With the length in, the search left it at 1.02, so it went. Shares on a path are then proportionally fair by weight |
| Starvation counts for more on a long path | Small meshes, 80 runs: 21 late bursts at 1.256 without; 4 at 1.259 with a factor of 1; 3 at 1.269 with 2.5 |
| The price falls faster while the queue stays drained | Queues on the way back lengthen the round trip, and the price's cushion then left an empty path idle. It halved the mesh's tail, and costs fragmented clusters about 0.005 |
| `fair` has a tolerance of 4%, not 6.7% | Beside guests on mice-and-elephants and mixed-cluster, our late bursts went from 68 to 1. No guest is more than 3% slower than among its own kind |

`fair` gets no length term, since it stands for a transport without our ideas. Its lower tolerance moves its own figures both
ways: relaunch from 1.05 to 1.12, rack-scale from 1.09 to 1.05.

## What lost

[The source](alternatives/urgency/behind-and-room.cpp) has these terms. Small meshes again, against 21 late bursts at 1.256:

| idea | result |
| --- | --- |
| Age counts for more on a long path | 48 at 1.262. Our guess was that strict order of arrival bounds the wait. But the neighbours age too |
| How far the burst is behind half rate, in all | 12 at 1.263, and 15 at 1.279. It remembers a wait that is over |
| A higher limit | 28 at 1.257 |
| Overflow shrinks only the limit, and not the whole tolerance | 127 hard generated scenarios: 443 late bursts became 468 to 1,473 |

The last came from one scenario whose 171 late bursts in 8 runs all vanish with no shrinking. An all-to-all overflows the buffer by
itself, learns a low tolerance, and then meets a ring that has not. Without shrinking, others are twice as bad. It is unsolved.

Pacing a blind start, a window limit that follows the queue, a cushion on the least round trip and a wall near the full buffer
gained nothing.

## What is left

The count is of links that could be busy. A flow on three idle links and one busy one bears four times too much, and gets more than
its share. The search chose this knowing both kinds of path. A bridged fabric shows no routers, and gets the law without the term.

## Ablation

Of the whole law as shipped, with [joint bursts](joint-bursts.md) and [the guard](trust.md). Each cell is the mean slowdown from iteration 5 on,
and in brackets the bursts over the replay bound. It is of 4 to 57 short runs, half of them with random starts. The fragmented clusters vary by 0.015,
and the meshes by 0.004. "Hard" is the 57 worst of generated seeds 600 to 999, which vary by 0.015 and a tenth of their count.

| | four-jobs | three-bottlenecks | mice-and-elephants | mixed-cluster | small meshes | small fragmented | hard |
| --- | --- | --- | --- | --- | --- | --- | --- |
| whole | 1.014 | 1.020 | 1.099 | 1.149 | 1.261 | 1.312 | 1.418 (469) |
| no start | 1.014 | 1.022 | 1.096 | 1.151 | 1.267 (2) | 1.310 | 1.405 (568) |
| no progress | 1.014 | 1.023 | 1.095 | 1.154 | 1.266 | 1.400 | 1.420 (475) |
| no remainder | 1.018 | 1.039 | 1.125 | 1.151 | 1.284 | 1.332 | 1.396 (535) |
| no size | 1.014 | 1.029 | 1.119 | 1.169 (2) | 1.269 (4) | 1.362 | 1.405 (347) |
| no part | 1.014 | 1.020 | 1.099 | 1.149 | 1.261 | 1.312 | 1.420 (525) |
| no age | 1.014 | 1.026 | 1.097 | 1.149 | 1.266 (1) | 1.308 | 1.398 (583) |
| no history | 1.014 | 1.022 | 1.098 | 1.153 | 1.264 (2) | 1.315 | 1.402 (607) |
| no length | 1.014 | 1.083 (25) | 1.099 | 1.152 | 1.266 (22) | 1.321 | 1.412 (461) |
| no starvation | 1.014 | 1.019 | 1.099 | 1.150 | 1.257 (31) | 1.286 | 1.420 (562) |
| no lead | 1.014 | 1.020 | 1.099 | 1.155 | 1.261 | 1.360 | 1.409 (671) |
| no joint terms | 1.014 | 1.020 | 1.099 | 1.149 | 1.261 | 1.340 | 1.407 (508) |
| no guard | 1.014 | 1.019 | 1.099 | 1.149 | 1.263 (1) | 1.305 | 1.414 (461) |

The length and the starvation keep the bound. The remainder does most for single flows, and progress and the lead for rings. The part, the
start, the age and the history each save only some late bursts among the hard ones. The size term costs late bursts there, and we keep it for
mice-and-elephants and mixed-cluster.
