# An all-to-all of small blocks stalls after a pause

**Symptom.** Among 32 simulated ranks on four hosts at 25 Gbit/s, a first all-to-all of 2 MB took 1.4 times its limit, and later ones 7 to 8.

**Cause.** A flow of under 16 packets never measures a peak. Hundreds of them open with a packet each, meet that queue, and slow to about 1 Mbit/s. The interval of their probes came from that rate, so they heard of the empty queue 20 ms later.

**Fix.** Such a flow probes by its part of the NIC's rate. Its pace is unchanged, so that buys no share.

| Later calls, over the limit | Before | After |
| --- | --- | --- |
| 32 ranks, 2 MB | 7.2 to 8.1 | 2.2 to 2.4 |
| The same, with no stated rate | 2.6 to 2.7 | 1.3 to 1.4 |
| 64 ranks, 4 MB | 4.3 | 2.3 |
| The same on a buffer of 0.5 ms | 1.9 | 1.5 |
| 32 ranks at 100 Mbit/s, with no stated rate | 2.1 | 1.7 |

Release 0.5 took 1.1 on that short buffer. The rest is the slow opening of flows without a peak.

**Test.** `Cluster.AnAllToAllOfSmallBlocksDoesNotStallAfterAPause`
