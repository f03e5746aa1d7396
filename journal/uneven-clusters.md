# Crowds and uneven clusters on the new law

**The question.** Does the new law close the gap between `fair` and the central order at true rates, with nothing stated? For equal jobs of many senders it does. For uneven clusters it does not, and from 400 Gbit/s on it is worse than release 0.5.
[Short buffers](short-buffers.md) has what was done about that, and [the gate](the-gate.md#the-released-law-on-seeds-that-no-tuning-used) has later figures.

Unless a row says otherwise, figures are simulated whole-run slowdowns, from shortly before the law's last fixes. A cell adds the loss and the bursts over the bound. The rings of 12, 24 and 50 have a tenth of the mission's times. The whole mission was not played.

| Case, on seeds that were not tuned on | The new law | Release 0.5 | Central order | Target |
| --- | --- | --- | --- | --- |
| Three jobs of eight senders, three seeds | 1.008, 1.0%, 0 | 1.447, 0.6%, 0 | 1.002 | 1.01 |
| Four rings of 24 on one spine, three seeds | 1.114, 0.2%, 0 | 1.209, 1.2%, 0 | 1.011 | 1.03 |
| Eight rings of 12 on two spines, three seeds | 1.100, 0.1%, 0 | 1.084, 1.0%, 0 | 1.010 | 1.03 |
| `bench/scale mission-wide-cut --duration 3s`, at its true times, one seed | 1.100, 0.2%, 0 | 1.050, in an earlier run | 1.009 | |
| Three jobs of four senders on real sockets, four runs by turns, which the lab distrusted for late timers | 1.11, 1.10, 1.03, 1.04 | 1.03, 1.22, 1.41, 1.42 | | 1.02 |
| A lone ring of 50, its first eight bursts, three seeds | 1.069 | 1.020 | 1.004 | |
| `bench/clusters 1000-1013` | 1.176, 1.5%, 394 | 1.171, 0.9%, 198, in an earlier run | 1.079 | 1.11, 0.2%, 0 |
| The six of them with the most loss | 1.262, 3.2%, 375 | 1.214, 1.3%, 181 | 1.095 | |

On all 14, the law's own `fair` has 1.211, 1.7% and 289. It loses as many packets as the law, so the loss comes from the loop. Five of the six are at 400 or 800 Gbit/s, where a port holds 20 to 100 µs.
Up to 100 Gbit/s the law is within 0.035 of the central order on five clusters of six. On five of the 14, some job is at least 10% slower than under `fair`.

The lone ring pays for the one wait by which `Deference` tests for a queue for each host. Each rank draws its own burst for that, so the job pays several times. Without it the ring runs at 1.019.

## Attempts

Each is one change, on the generated clusters 1, 3, 6, 9, 12 and 13, with one run of each. None was kept.

| Aim | Change | Slowdown | Loss | Late |
| --- | --- | --- | --- | --- |
| | None | 1.180 | 0.23% | 86 |
| Short bursts | A level of 16 µs in place of 33 | 1.184 | 0.06% | 9 |
| | A burst keeps all that loss has cut from the last one's weight, and not half. | 1.177 | 0.21% | 228 |
| | After a burst that lost packets, the next opens at half the rate. | 1.181 | 0.27% | 148 |
| The uneven gap | Bids are divided by the job's width, to the power 0.7. | 1.178 | 0.23% | 196 |
| | Bids grow with its square root, as the central order favours wide jobs. | 1.176 | 0.35% | 63 |
| | A young burst that has lost time keeps a twentieth of its weight, so it nearly only probes. | 1.177 | 0.31% | 111 |

**No weight moves the slowdown, and only the queue's length moves the late bursts,** nearly all of which are the tiny ones of cluster 9. On the six worst clusters above, the lower level gave 1.225, 2.3% and 238.
It was not adopted, since it holds for every link: at 1 Gbit/s it is 94 µs, which is three packets of 4,000 bytes. A level that falls only on fast links would rest on a flow's peak, which a starved flow has not measured.
So the next step is a curve that bends by the flow's own share, or a buffer that the operator states. ECN and other generators of clusters were not tried.

| Hashed paths: eight rings of 12 on two spines, three seeds | Slowdown |
| --- | --- |
| As it is | 1.128 |
| A new batch takes the one of two ports that last met the shorter queue. | 1.133 |
| No path sheds traffic. | 1.185 |
| Paths shed with a gain of 4 in place of 1.7. | 1.248 |

Rings are as slow on one spine, so uneven paths are not what they lose by.
