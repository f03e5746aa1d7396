# One group of 1,024 ranks on 128 machines

**The question.** Does such a group join, reduce near its limit, and go on within 2 s of its `silence` after losing a machine under load?

One machine cannot answer it. With `bench/collective/spread_group` in 128 namespaces on 12 cores, every answer was right, but the join took 7.7 s, a 4 MB all-reduce 3.7 s, and
going on after a cut link 14.8 s. With 16 namespaces the last took 0.5 s. At 85 ranks for each core these times may only measure the queue for a core, or they may hide work that grows
with the group. The question names the number of machines. Each gets 2 cores, the fewest that leave one for its tunnels.

## The answer: it joins and goes on, but large sums are far from the limit

Commit 656c7d33 ran on 128 virtual machines, with 8 ranks on each and no settings but a `silence` of 5 s. Their tunnels had an MTU of 9,000 and a round trip of at least 2 ms. The driver
stated 10 Gbit/s, where TCP carried 0.6 to 0.8 on the median machine and about 0.13 on the slowest. Processors differed between machines, and a tenth of the first one's time was stolen. Every sum was checked on every rank, and none was wrong.

**Joining,** with a first barrier, took 1.8, 2.0 and 2.4 s on the quickest rank of three runs, and 2.2, 2.8 and 6.2 s on the slowest. That includes its wait for the others to start.

**Reducing.** Cells give the slowest rank's time for each of five calls in a row, in seconds. The limit is the slowest machine's time in a plain TCP ring that only moves the bytes.

| Size | Taketurns | `fair` | Limit |
| --- | --- | --- | --- |
| 4 KB | 0.17, 0.17, 0.20, 0.41, 0.14 | 0.08, 0.16, 0.11, 0.19, 0.13 | |
| 4 MB | 2.3, 1.4, 1.2, 0.8, 1.2; and in another run 4.3, 2.1, 0.9, 1.2, 0.8 | 2.5, 1.3, 0.8, 0.6, 1.0 | 0.46 to 0.68 |
| 25 MB | 26.2, 15.0, 12.6, 12.2, 6.3 | 45.2, 14.3, 14.3, 8.2, 6.0 | 2.7 to 3.8 |

Turn-taking is not the cause, since `fair` is as slow. The calls speed up as they go, which points at how flows open. At 25 MB a row has 64 hosts, and on such a path each sends straight to the
63 others, believing a rate over ten times the true one. No trace was taken, so this is a guess.

**Losing a machine** during back-to-back sums of 4 MB, three times in one run. Times are the slowest rank's.

| The machine was | From the failed sum's start to its error | From the error to the next generation's first sum |
| --- | --- | --- |
| destroyed | 5.8 s | 2.5 s |
| frozen | 5.5 s | 1.6 s |
| cut off, with rank 0 on it | 5.0 s | 2.0 s |

The moment of each fault within its sum is not known, so going on took roughly 2 to 3 s beyond `silence`, against an aim of 2. The frozen ranks got `excluded` when they woke, and those that were cut off got `no_quorum`.

## The same question for the new plans and law

Do sums of 4 and 25 MB now take at most 1.3 times a TCP ring's time, and the first call twice? The simulator says so for 64 hosts, and 32 machines gave 1.27 to 1.40. What grows with the group shows only at its full size, so 128 machines of two cores play `bench/machines`' crowds, by turns with CUBIC.

### The answer: 4 MB is level with TCP, and 25 MB takes twice as long

Each machine had 8 ranks and a cap of 200 Mbit/s. The median one had 6% to 8% of its time stolen, and the worst 31% to 44%. The build had [the wider window](hosts-that-stall.md), but not the release's other last fixes.
Every sum was right. TCP's ring only moves the bytes. **The limit** is the time of a host's bytes at its cap. Times are in seconds, from one run of each, and from a second of our 25 MB.

| | 4 MB | CUBIC | 25 MB | CUBIC |
| --- | --- | --- | --- | --- |
| The limit | 0.32 | 0.32 | 1.98 | 1.98 |
| Half of the ranks have finished, in the median call | 2.25 | 2.25 | 7.73, 7.86 | 3.45 |
| 90% | 2.26 | 2.37 | 7.75, 7.89 | 3.79 |
| The last | 2.32 | 2.43 | 7.87, 7.98 | 3.88 |
| The longest call | 3.59 | 3.89 | 8.44, 8.11 | 4.27 |
| The first call | 3.00 | 1.87 | 7.38, 7.08 | 4.27 |
| Cores in use, of 2 | 0.29 | 0.15 | 0.51 | 0.31 |

So later sums take 0.95 and 2.0 times the ring's time, for a target of 1.3, and first ones 1.6 and 1.7 times, for 2. They took 2 to 8 times. Both are far from the limit, since a hop through such hosts takes about 9 ms.

There is no long tail, and nothing is on disk. A trace of 25 MB sampled each host's flows every 25 ms.

| Part of a call | |
| --- | --- |
| Nothing or under 300 KB to send: waiting for the host before it | 80% |
| Sending a backlog, behind less queue than the law allows | 15% |
| A backlog, but no ack for over 50 ms | 3% |
| Slowed by the law | 2% |

The backlog gathers at a few hosts, up to 12 MB at one, which then passes on only about 80 Mbit/s. I first blamed the law's low weights. But `fair` took as long (7.0 to 7.8 s), and [a least weight of 0.3](alternatives/least-weight-on-noisy-hosts.patch) gained only a sixth, in one run.
**What stands in the way** is probably the plan. Its rings of dozens of hosts have two levels, and each waits for its slowest host in turn, while TCP's single ring forwards each byte as it comes. That was not shown.
