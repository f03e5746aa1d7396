# Turns behind a queue for each host

Clouds, CAKE and shapers with a class for each tenant serve their senders by turns. Each job then lengthens only its own queue, gets an equal share whatever
its weight, and overlaps for good. Three jobs on real sockets ran at 1.40 to 1.45 under release 0.5, and at 1.59 under the paced law, which is a perfect overlap.

The only lever is to send less than one's share. So a burst that finds the link busy from its start waits for about 0.2 solo times, and tries again, for 0.8 in all.
A burst that has once had the link to itself never waits. That is carrier sense, at the scale of bursts. Sharing with one job takes 2 solo times and is bound at 3, so the waits fit the bound.

The hard part is to know when. Figures are simulated slowdowns on four to eight tuning seeds, with a class for each job on the left and one queue on the right.

| Design | Three jobs in step | `vm-usual` | `vm-caps` | One queue: `equal` | `vm-usual` | `vm-lone` |
| --- | --- | --- | --- | --- | --- | --- |
| No waiting | 1.62 | 1.36 to 1.44 | 1.49 | 1.014 | 1.021 | 1.058 |
| Wait whenever the start is slow | 1.62 | 1.22 | 1.39 | | | |
| The same, and each job waits once at its start | 1.19 | 1.06 | 1.22 | 1.059 | 1.102 | 1.157 |
| Only after two bursts that were slow throughout, and made their own queue | 1.13 | 1.21 | 1.14 | +0.002 | +0.008 | +0.002 |
| After four, with evidence that fades, in runs twice as long | 1.17 | 1.26 | 1.19 | | | +0.002 |
| The same, and a rate that has risen by a quarter after the first bursts is full proof | 1.10 | 1.21 | 1.05 | | -0.011 | 0 |
| **After eight, or a rate that jumps by 40% in one burst** | 1.22 | 1.11 | 1.15 | | +0.002 | |

- **Jobs in step look like a lone job on a slow link.** None has ever seen more than its share, so none finds its start slow. Nothing passive tells the two apart.
  So a job whose first bursts all seem alone waits once, in a burst that it draws. Every lone job pays that once too.
- **A slow start is no proof.** In a shared queue the weights cause it on purpose, and a stall causes it by chance. There a young burst is far slower than its own mean, and its first packet often meets a queue.
- **The job with the best estimate defers to all the others,** until they too have been alone. That is why it takes ten to twenty iterations.

The last design but one cost `vm-stolen` 0.04 to 0.09 in a shared queue, and unsettled one start in six of `three-bottlenecks`. The last one was then played on seeds 1011 to 1016.

| | Three in step | `vm-usual` | `vm-caps` | `far-20ms` | One queue: `vm-usual` | `vm-stolen` | `vm-caps` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No waiting | 1.581 | 1.408 | 1.437 | 1.298 | 1.022 | 1.037 | 1.031 |
| Waiting | 1.103 | 1.111 | 1.118 | 1.174 | 1.021 | 1.037 | 1.052 |

No burst was late. So the one wait of a job that seems alone can still cost a short run 0.02. Jobs of unlike periods gain nothing.

On real sockets, under the last design but one, the reproducer's three jobs ran at 1.00 to 1.16 in 12 runs of 14, and at 1.30 and 1.59 in the others.
In a traced failure of an earlier build, all three had drawn the same wait. It was not tried between real machines.
