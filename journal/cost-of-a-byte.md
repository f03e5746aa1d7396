# The cost of a byte

## The problem

One lane carried about two thirds of one TCP flow's rate at an MTU of 9,000 on Zen 5, where a model with no protocol carries 0.78. With several lanes, the
serving thread's own work set the limit, most of all at 1,500. A profile of one lane, once [splicing](sending-in-place.md#removed) had gone, gave these
percentages:

| | cipher | kernel | our code |
| --- | --- | --- | --- |
| sender at 9,000, which is the slower end | 39 | 49 | 9 |
| receiver at 9,000 | 37 | 51 | 8 |
| sender at 1,500 | 49 | 36 | 12 |
| receiver at 1,500 | 52 | 30 | 15 |

Unless stated, the figures below are from a busy Zen 5, where single bursts differ by 30%. Variants ran by turns in one process, and each figure is the
median of 11 to 21 rounds. Differences under 10% are within the noise.

## Prefetching around the cipher

Three earlier trials had found that it gave nothing, and so did the first one here. Its program held no prefetch instruction: GCC had dropped the call to a
function that only prefetches. Whether that also spoiled the earlier trials was not checked. With the instructions in place, fetching a whole jumbo packet ahead
still gave nothing, probably because the core stalls once too many lines are on their way. So the sender now encrypts 3 KB at a time, and fetches
as much of the next page before each step.

Seconds for each GB in a loop of Libgcrypt calls ([alternatives/prefetch_in_steps.cpp](alternatives/prefetch_in_steps.cpp)):

| payload | seal in cache | from memory | a packet ahead | steps of 2 KB | open in cache | to memory | a packet ahead | steps of 2 KB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,438 | 0.23 | 0.39 | 0.26 | 0.22 | 0.21 | 0.29 | 0.24 | 0.25 |
| 4,034 | 0.12 | 0.21 | 0.14 | 0.14 | 0.11 | 0.17 | 0.16 | 0.16 |
| 8,938 | 0.10 | 0.20 | 0.19 | 0.15 | 0.09 | 0.15 | 0.17 | 0.14 |

Steps of 3 KB did as well as those of 2. They cost a jumbo packet that is already in the cache about 0.02 s/GB. Opening gains too little to pay that,
so it prefetches once and takes no steps. Touching only one line of each page, or every second or fourth line, gave nothing.

The associated data grew from 30 bytes to two whole blocks, which cut a sealed packet of 1,438 bytes from 0.195 to 0.171 s/GB in that loop. Payloads of whole blocks
would give 0.151. They were left out, since they send 1% more packets, and the search for the MTU relies on full datagrams.

| Gbit/s on one lane, each row on top of the last | MTU 1,500 | 9,000 |
| --- | --- | --- |
| Before | 9.7 | 13.7 |
| The sender prefetches | 11.0 | 14.5 |
| The receiver too | 12.7 | 14.3 |
| Associated data of 32 bytes | 12.5 | 13.6 |
| TCP beside them | 21.1 | 19.1 |

## The serving thread

At 1,500 with four lanes, two plain copies of a record took 19% and 24% of the two serving threads. Each was a wide load of fields that had just been stored, so it
waited for all earlier stores, and those were to a task's records, which a lane had read last. A task now takes those lines back with `prefetchw` when it retires.

| on four lanes, each row on top of the last | Gbit/s at 1,500 | CPU s/GB | Gbit/s at 9,000 | CPU s/GB |
| --- | --- | --- | --- | --- |
| Before | 28.4 | 2.08 | 46.3 | 1.30 |
| The cipher's changes | 27.6 | 1.99 | 48.1 | 1.26 |
| **Records are taken back early** | 36.9 | 1.61 | 50.0 | 1.18 |
| That again, in a later run | 29.8 | 1.73 | 39.8 | 1.34 |
| **The receiver takes in a run of opened packets as one** | 31.1 | 1.66 | 43.5 | 1.27 |

The sender also writes each record in its final place. That was not timed alone. In a profile, planning fell from 18% of its thread to 14%.

## Lanes that wait

Lanes at the receiver polled for 38% of their time, because reads were spread over all that were awake. Here six lanes receive from two:

| variant | Gbit/s | CPU s/GB |
| --- | --- | --- |
| The least loaded lane gets each task | 26.6 | 1.60 |
| The first lane with fewer than two tasks | 28.1 | 1.47 |
| **The first with fewer than three** | 28.9 | 1.32 |
| Lanes earn a quarter as much polling | 27.9 | 1.45 |

The rule applies only to reads, so that a collective's reductions still run side by side. With two lanes at each end it cost 4% in each of three runs, so it needs at least three. With four it cost nothing.

A polling lane also kept its core from the very thread that it waited for. With both ends' three lanes on the same three cores, a stream carried 16.7 Gbit/s. It carried
21.2 if lanes yield after 5 µs, and **24.7 if they yield after 50**. With a core for each lane, neither made a clear difference.

## The interfaces

`bench/interfaces/compare.py` showed one large gap, in every language. Sending, committing and flushing 300 bytes took 1,200 µs, and 70 KB only 190. The receiver
delays the Status of a small commit by 1 ms, so that it can share a packet. Sending each at once would add a packet to every small round trip. Instead, a sender
that flushes says so in a Progress, and the delay stops until a heartbeat says otherwise. The step now takes about 90 µs.

C costs what C++ costs. Python adds 5 µs to a call, and asyncio as much again, spread thinly over the interpreter and pybind11.

## No other cipher

AEGIS-128X4 gained 28% in a prototype, but neither Debian 12 nor conda-forge had its library, and FIPS does not approve it. Libsodium's AEGIS-128L is no faster
than OCB on jumbo packets, and intel-ipsec-mb builds only for x86-64.

## Together

8e6626ed and the later code ran by turns, three times each, on a quiet Zen 3 with Linux 6.18. The later code also has [the digest on the lanes](digest-on-lanes.md), busy polling and
several NICs, and no splicing. Streams carry 640 MB, and each figure is a run's median in Gbit/s.

| | before | after |
| --- | --- | --- |
| TCP at 1,500 | 23, 27, 25 | 40, 27, 30 |
| TCP at 4,096 | 27, 17, 13 | 25, 17, 24 |
| TCP at 9,000 | 28, 23, 46 | 39, 39, 49 |
| One lane at 1,500 | 17.8, 16.1, 15.9 | 18.4, 14.9, 18.4 |
| One lane at 4,096 | 20.0, 18.9, 17.4 | 16.9, 22.1, 16.2 |
| One lane at 9,000 | 19.5, 18.4, 19.8 | 17.7, 20.2, 16.6 |
| Its best bursts | 20.3, 19.0, 20.8 | 23.8, 24.0, 23.8 |
| Three lanes at 9,000 | 46, 35, 40 | 45, 56, 43 |
| The same, durable | 31, 25, 27 | 38, 43, 34 |
| Eight lanes at 1,500 | 44, 38, 38 | 47, 46, 47 |
| Eight lanes at 4,096 | 70, 67, 65 | 73, 74, 68 |
| Eight lanes at 9,000 | 79, 72, 75 | 82, 71, 73 |
| The same, durable | 32, 26, 27 | 67, 62, 68 |
| `send` of 1.5 GB on tmpfs | 7.3, 6.8, 6.8 | 11.0, 10.6, 10.2 |
| `dd` beside it | 13.7, 11.8, 12.3 | 13.5, 12.5, 13.4 |
| `send` of 700 MB on a disk | 7.0, 6.8, 6.9 | 10.0, 9.3, 9.5 |
| `dd` beside it | 2.6, 15.6, 16.6 | 17.6, 14.8, 17.4 |
| 500 bytes sent, committed and flushed, µs | 1,127, 1,136, 1,128 | 94, 117, 96 |

**One lane misses its target** of 0.75 of TCP at 9,000. It has 0.34 to 0.52 here, and had 0.71 on the busy Zen 5. Its best bursts gained a fifth, but its median fell by 9%.
The likely cause is that splicing did pay while the host kept the two ends in different caches, as when it was first built. The trial that removed it showed no such loss, and neither
run recorded where the cores lay. That cost is loopback's own, since between hosts no receiver reads the sender's pages. Eight lanes at 9,000 gained neither rate nor CPU time.

Three last runs by turns on the busy Zen 5 gave one lane 17.7, 21.9 and 18.7 Gbit/s before, and 20.5, 12.9 and 19.2 after. Those were 0.79, 0.71 and 0.74 of TCP beside them.
So one lane now rises and falls with TCP, which also copies into fresh pages.

The next steps are to sort one lane's bursts by the distance between its cores, to send without a copy on a real NIC, and to plan and reserve a run of packets as one record.
