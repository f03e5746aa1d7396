# Turns and collectives between real machines

**The question.** With separate clocks and cores, on a network that we did not build and with time not slowed, do jobs take turns, and do collectives beat TCP?
One machine cannot answer it. Its namespaces share a clock, its links pass whole batches, and its queues are the ones that the law was tuned on. The only earlier run between
machines lost to Gloo by up to 4 times, which no run on one machine had shown. Four machines are the fewest on which a ring, a tree and an all-to-all differ, and that run had four.

## The answer: no turns, and large calls win only on a long, lossy path

Commit 0e447a98 ran on four virtual machines of 4 cores, joined by tunnels with an MTU of 1,500. Up to 15% of a machine's time was stolen. At light load, the one-way delay exceeded its least by
0.3 to 1.2 ms at the median, and by 3 to 10 ms at the 99th percentile. Every answer was checked. Cells give the range of three alternating runs, each as rank 0's median of 12 calls, in ms.

| Path | Transport | All-reduce, 4 KB | All-reduce, 4 MB | All-to-all, 4 MB |
| --- | --- | --- | --- | --- |
| 2 ms | Taketurns | 4–6 | 177–239 | 45–62 |
| | Gloo with BBR | 16–30 | 79–118 | 40–48 |
| 10 ms, 1% loss | Taketurns | 20–21 | 122–149 | 80–88 |
| | Gloo with BBR | 87–106 | 299–361 | 72–450 |

With each machine capped at 300 Mbit/s, three copies of a script that sums and computes for 0.25 s by turns, which `taketurns trial` has since replaced, ran side by side. Cells give the jobs' mean iterations in the second half, in ms, for each run.

| Taketurns | `fair` | Gloo with CUBIC | Gloo with BBR | One job on Taketurns | One job on Gloo |
| --- | --- | --- | --- | --- | --- |
| 530–546, 475–621 (traced), 508–524 | 489–530 | 391–394, 595–608, 371–376 | 411–457 | 437, 445 | 408 |

## Leads

- **A lone job seems to yield to jitter.** In one run its 4 MB all-reduce took 129 ms, against 84 under `fair` and 64 on Gloo. A slow flow counts jitter only up to `max_jitter` of its buffer, which is 0.18 ms.
- **The direct plan seems to buy a share.** In the traced run, one job chose it and two chose the ring. It took 475 ms, and they took 541 and 621. Its flows opened near the whole link's rate, and met queues of 20 to 30 ms.
- **One machine shows part of the gap.** With the measured delays replayed in `long_path_wire.c` at 1 Gbit/s, a lone 4 MB all-reduce took 161 ms against CUBIC's 107, and 81 against 69 without them.
  Three jobs at 300 Mbit/s lost even without them, with 402–435 ms against 371–376. These are single runs, of 48 processes on 8 cores in the last case.
