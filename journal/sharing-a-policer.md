# Sharing a policer

**The problem.** A policer drops what exceeds its rate and builds no queue, so loss is the only price. Under [the first form of the new law](one-law.md#policers-and-cables), one burst of the
scorecard's `policer` row took 31 equal shares, a job beside CUBIC was late, and a limit of 200 packets a second cost twice its time.

Figures are simulated. A cell gives the row's slowdown, its late bursts and its worst burst. The seeds were used in tuning, and the rest of the law changed meanwhile, so small differences mean nothing.

## What the traces showed

| Fault | Cure |
| --- | --- |
| A span was judged only when a packet arrived. A flow that lost everything kept 400 Mbit/s for two seconds. | Losses end a span too. |
| A loss cut a flow by a part of its window, which was nothing if it had less than a packet in each round trip. | It takes at least a quarter of a packet. |
| Probes used up a slow policer's tokens, so data waited for them. A fast policer's victim then waited too, counted each wait as an outage, and never measured again. | The waits are gone. A policed flow may have 16 packets in flight, and its data serve as probes. This alone took late bursts from 0.71% to 0.17% on seeds 1 to 20. |
| The loss that a flow bore went by its peak rate, which a full bucket inflates up to the NIC's. Two flows on one link had peaks of 120 and 1,000 Mbit/s. | It goes by the rate that came through an empty bucket, or by a fixed one if that is more. |
| A policer does not drop equal parts. Beside a sender that is 5% too fast, a slow one loses over half. | The loss that a flow bears grows as the square of its lack, and it keeps a quarter of its best rate. |
| Such a victim took its loss for a cable's, flooded at twice the rate, and made the next victim. | Loss above 36% is no cable's. After one span without loss, the test lasts 2 s. A flow keeps the policer's rate in mind through a false verdict. |
| A receiver reported its socket's overflows only every 20 ms, so they passed for a policer's. | It looks every 0.5 ms. |

## Options

| Design | Seeds | Row | Beside CUBIC |
| --- | --- | --- | --- |
| Release 0.5 | 1 to 40 | 1.26, 0.5%, 9.7 | Keeps the bound |
| The first form | 1 to 12 | 1.27, 0.7%, 31 | One seed of 20 is late |
| [A limit that each packet moves](alternatives/policer-limit-for-each-packet.patch) | 1 to 12 | 1.38, 3.6%, 5.5 | Not played |
| Each flow bears 480 lost packets a second | 1 to 100 | 1.16, 0.13%, 8.5 | All seeds are late, by up to 3.1 |
| The square of the lack, with a quick test for a cable | 1 to 30 | 1.24, 1.8%, 21 | Keeps it |
| The same, and a new start after a span that loses 70% | 1 to 30 | 1.23, 0.8%, 6.2 | Keeps it |
| The square of the lack, with the careful test | 1 to 30 | 1.23, 0.6%, 14 | Keeps it, until the weights changed. Then 7 first or second bursts were late. |
| **The same, and a newcomer doubts its rate more** | 101 to 130, fresh | 1.14, 0.7%, 4.4 | Keeps it on 60 seeds |
| Release 0.5 | 101 to 130 | 1.28, 0.1%, 1.9 | |

A fixed count of lost packets shares best among our own flows, but the simulated CUBIC bears more than that, and takes the link.

**Wrong guesses.** An explicit limit seemed cleaner than acting through the law's own share. It fell quickly and grew slowly, so each burst opened too low.
Capping the loss that a flow bears at 8% saved a quarter of the loss, and made ten times as many bursts late, since a newcomer gets in only by losing heavily.

**A short burst beside long ones** sat at its least rate, a quarter of the policer's, whatever its weight. That part now grows with the weight. Cells give the late bursts and the worst.

| The least part | Seeds 1 to 40 | Seeds 1101 to 1150, which chose between the last two |
| --- | --- | --- |
| Release 0.5 | 32, 9.7 | 11, 2.7 |
| A quarter | 45, 3.8 | 25, 4.7 |
| The same, and a flow bears 40% of loss | 20, 15.5 | |
| Up to 0.6, by the power 0.4 | 14, 44 | |
| Up to 0.5, by the power 0.25 | 21, 6.0 | 14, 4.8 |
| **Up to 0.4, by that power** | | 9, 6.5 |

**What remains.** The row is faster than under release 0.5, with about as many late bursts, but loses 15% of its packets against 9%. A flow can still be locked out: in one of three sets of 12 seeds, a burst of two restless jobs took over 10 equal shares.

**On real sockets it was worse than release 0.5,** until [flows began to rest](law-on-real-sockets.md#tcp-behind-a-policer). `sharing/policer-is-flooded.sh` sends 150 MB through a policer of 200 Mbit/s with a bucket of 1 MB. These runs were on a busy machine.

| Law | Runs | Sent alone, MB | CUBIC beside it, Mbit/s |
| --- | --- | --- | --- |
| Release 0.5 | 3 | 164 to 172 | 37 to 75 |
| This law, with a least part of a quarter | 3 | 196 to 218 | 0 to 7 |
| This law | 5 | 189 to 331 | 1 to 5 |

In one trace the bucket had set the peak to 7.7 Gbit/s, the weight stood above 4, probably as the floor of a burst that seemed late, and the policer's rate read 300 to 440 Mbit/s. The flow then bears over 20% of loss, which real CUBIC cannot.
Try measuring that rate and the rate alone only across spans that begin and end with a loss, and bearing less loss while no burst is late.
