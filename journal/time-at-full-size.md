# Where the time goes at full size

This is the table before the work on speed: `full-size` of `bench/machines`, on 50 virtual machines of four cores at 200 Mbit/s. Sixty jobs of 50 ranks
compute for 2.78 s and sum. Each column is one run of 170 s, one after the other, and the figures are of its second half. No sum was wrong.

The limit of a call is its bytes on a machine's link, 2 × 49/50 × 0.51 MB at 200 Mbit/s, or 0.04 s. That leaves out the hops: a ring of 50 has 98, and a round trip takes 2 ms or more.
CUBIC's ring neither sums, encrypts nor ends with a barrier.

| | Taketurns | CUBIC |
| --- | --- | --- |
| An iteration, over the limit's 2.82 s | 1.35 | 1.40 |
| The same in the first 10 s, and at best | 2.98, 1.19 | 1.73, 1.30 |
| The slowest 1% of iterations | 1.96 | 1.84 |
| Half of the jobs have joined, and all | 4.5 s, 5.5 s | 0.1 s |
| Half of a call's ranks have ended | 0.83 s | 1.20 s |
| 90% | 0.85 s | 1.31 s |
| The last | 0.87 s | 1.36 s |
| Late calls in the whole run | 171 of 2,340, all in the first 70 s | 0 of 2,327 |
| The median machine's link is sending | 66% | 60% |
| Its cores are busy, tunnels included | 41% | 17% |
| They wait for a disk | 0% | 0% |
| Cores that a rank uses, and how often it sleeps | 0.011, 122 a second | 0.001, 24 a second |
| Time stolen from the median machine, and from the worst | 4%, 41% | 4%, 54% |

The tail within a call is short, since every rank waits for every other. Links and cores are idle for a third of the time or more, so the ranks mostly wait: for other jobs' calls,
and for the machines with the most stolen time. Which of those two weighs more was not measured here.

Shorter runs on the same machines had 1.30 after 20 to 40 s, with 13 late calls of 548. After a relaunch, a freeze and a cut they had 1.63 to 1.72, and did not find their turns within the 25 s that were left.
