# Sites

## The problem

A group knew hosts, and nothing above them. Eight ranks that alternated between two sites, 40 ms apart at 300 Mbit/s, sent 8 to 11 copies of a tensor across. A sum of 16 MB took 4 s, where the limit is 0.45.
[The manual](../docs/internals/algorithms.md) describes what was built.

## The plan

[The grid](plans.md#one-construction-for-every-size-of-group) already took unequal rows, so a site is one more level of it. Every host holds a part of its site's sum, and sends that across itself. One leader for each site would have been simpler,
but one pair of hosts seldom fills a long path: a socket buffer of 4 MB held it to about 500 Mbit/s at 40 ms. A site's hosts divide one bid for the crossing.

Such jobs still take turns. Two simulated jobs with four hosts in each of two racks, all at 1 Gbit/s, took 40 ms for a sum that took 42 to 44 alone, on three seeds. As plain rings in the best order they took 36 to 37, both ways.
So stated racks cost about a tenth where the ranks were in order already, and the uplink is no slower than a NIC. With two hosts in a rack that was 4%.

- An all-reduce gives every site an equal part, whatever its hosts. By hosts, a large site would send its large part to every other.
- A ring takes 64 segments through each hop together, so nothing would have crossed until its last hop. With sites, the window is the least that keeps the ring busy.
- A rank took no chunk until all its peers had shown their signatures, and one of those is always far away. A sum now takes each verified peer's chunks, which saves one crossing of five: 101 ms against under 90.
- A broadcast's chunks cross between up to eight pairs of hosts, and go round the site from where they land. In the order of the chunks, each would wait on every link for one that had entered further up, which halves the rate by reckoning. So links take them in the order in which they arrive.
- Small calls bypass congestion control, so only one rank of each site sends them across.

## Why sites are no longer found

Release 0.6 found sites by timing, as the next section describes. That broke two things.

- A queue of 30 ms during the join [changed a sum's bits](bugs/queue-during-the-join-changed-a-sums-bits.md), with no warning.
- The search began at a queue of 7 ms, so just when hosts were overloaded. It doubled the time in which six jobs of 50 ranks joined behind a limit on packets, from 31 s to over 60.

Found sites could still have steered broadcasts, gathers and sums of integers. That keeps the search and needs two topologies for each group, and floating-point sums are what crosses. So the search is deleted.

The join's first timings cost no packet, and now only choose who may warn. They have one or two samples, so that rank looks at its round trip again after the group's first large call. Among six hosts or more, round trips that are all long draw the warning too, since three sites in rotation look like that.

**The cost:** a job whose ranks alternate between unnamed sites is as slow as in release 0.5, as the column "Before" below shows, until it sets `TAKETURNS_SITE`.

## How release 0.6 found sites

The join already times each rank's neighbours at distances of 1, 2, 4 and so on. **Wrong guess:** that those would do. With three sites in rotation, no power of two leads to a rank's own site. They also have one or two samples, which a stall can spoil.
Timing all pairs would cost every join n² sessions. So the first samples only say whether a gap is possible, and only then does one rank of each near set time its way to up to 16 landmarks. The shortest ways that connect the hosts decide, so one good sample to one near host is enough.

**The order of a sum follows the sites, so found sites make its last bits depend on a measurement.** No fixed order can cross once in every placement. The options were:

| Option | Why not, or why |
| --- | --- |
| Let found sites steer only calls that do not round | Sums are what crosses, and nothing would improve without a setting. |
| Refuse to join when the gap is doubtful | That fails a healthy job for the sake of its last bits. |
| **Find only gaps of 7 ms and a factor of four, and warn within 15% of either** | Every limit has an edge. At a round trip of 6.84 ms, 14 runs on an idle network gave 10 of one result and 4 of another. |

Queues beside CUBIC reach 50 ms, so one that stands through the whole join can still fake a gap. Stated sites rule out both.

## Stated sites that contradict each other

A first join fails on every rank, and names two that differ. A newcomer's mistake must not end a running job, so a member refuses its application instead. If it names another site than its host's ranks do, theirs counts.

## What it gained

Eight hosts alternate between two sites, with 300 Mbit/s and 40 ms, and the group knows them. Each figure is one run, under release 0.5's law unless it says otherwise, on four cores that also ran the wire.

| 16 MB on real sockets, with a limit of 0.45 to 0.47 s | Before | Now | With the next law | One host at each site | Gloo with BBR |
| --- | --- | --- | --- | --- | --- |
| All-reduce in `sums-cross-the-long-path-many-times.sh`, s | 3.8 to 4.3 | 0.62, 0.64 | 0.65 | 0.55 | |
| The copies that enter the path there | 8.2 to 10.8 | 1.44, 1.47 | **1.03** | 1.28 | |
| All-reduce in `long_path.py --hosts 8 --sites 2`, s | | 0.74, 0.62 | 0.59 | | 3.4, 3.7 |
| Broadcast there, s | 2.3 to 2.5 in another rig | 0.57, 0.58 | 0.70 | | 0.65, 0.63 |
| All-gather there, with a limit of 0.24 s | | 0.44 | 0.35 | | 1.8 |

The plan sends exactly one copy. The rest is headers, and packets that overflow the path's buffer and are sent again, as the column with one host at each site shows. The next law hardly overflows it.
But its four crossing flows are slow to fill the path in a broadcast: simulated, that took 736 ms, against 490 between two lone hosts.

With stated racks, 16 hosts in four racks in rotation put over 7 copies on each uplink before, and 1.5 now, which is the least.

An all-to-all gains nothing, since each block must cross. Its budget and its bids now follow the crossing and the site's true size.
