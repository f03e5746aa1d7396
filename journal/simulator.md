# A simulator quick enough to tune a controller in

The control law needs thousands of runs, and larchmont alone is about 180 million packets over four links each. The
target was mesh-200 in 2 minutes and larchmont in 10. Times below are from a busy 32-core VM unless said, so differences
under 15% mean little.

## A port needs no queue

A FIFO's future is settled when a packet joins it. So a port is one number, the time at which it will be free, and a
packet costs one event a link instead of two. The switch process uses the same class. Two consequences:

- At 3 Tbit/s an ack takes 0.2 ns, so the port carries the fraction of a nanosecond along.
- A paused or killed switch must take back packets that are already scheduled. It scans the packet pool, which is rare
  and costs the hot path nothing.

## Leaving the payload out

A data packet travels as its 32-byte head and 16-byte tag, in two cache lines with its timer. A test compares the record
with that of real payloads and ciphers. It failed at first, by 560 ns on the first burst: the digest went on the wire as
a varint, and the hollow digest is a small number. The digest is now 8 fixed bytes, which is shorter anyway.

## The event queue

A host moves its timer after nearly every packet, often between a near ack delay and a far keep-alive. A heap with lazy
cancellation would have kept one dead entry per ack, so I did not build it. A two-level timing wheel of intrusive lists
cancels in constant time. Its slot width comes from the scenario's load.

That gave 0.9 us a packet on rack-scale, a third of it in the simulator and the rest in the transport, and mesh-200 in
18 s. Larchmont took 2.6 us a packet, 465 s. Its profile was flat, with the time on the first load in every function:
3,000 hosts do not fit the cache.

| tried on larchmont's first second | result |
| --- | --- |
| huge pages for the heap | no difference above the noise, though I had expected 25% |
| link-time optimisation | within the noise, and 6% on small scenarios at best; not kept |
| prefetching two to six slots ahead | 35 s to 27 s, but 5 to 10% slower on small scenarios, so only large ones do it |
| 16 shards on 8 threads | 24 s to 3.9 s |

Handing hosts whole trains of packets would not help: at 100 Mbit/s they come 120 us apart, and the host would have to
act late.

A second pass, for searches that run many small scenarios on one thread each. The profile is flat: a third is the
simulator, an eighth is `pow`, `exp` and `log`, and no function passes 10%. Times are CPU seconds, the median of three
alternating runs. All but the third row leave the records byte for byte the same.

| | generated 1330 | generated 1331 | 8 s of mesh-200 | kept |
| --- | --- | --- | --- | --- |
| before | 1.01 | 0.78 | 3.14 | |
| slots a quarter as wide, or four times | 0.98, 1.01 | 0.75, 0.76 | 3.00, 3.06 | no |
| one shard in place of two | | | 2.87 | no: it would lose the second thread |
| profile-guided, link-time and native code generation | 0.92 | 0.73 | 2.90 | no: two builds for 8% |
| a lone timer fires without being copied and sorted; no branch on an empty list; no prefetching in mesh-200; no unused `pow` | 0.94 | 0.71 | 2.80 | yes |

## Shards

No packet reaches another shard in less than a link's delay, so shards run independently for that long and then swap
mail. The partition depends on the scenario alone, and mail is taken in in a fixed order, so the thread count cannot
change the record. A spine is split by port, so a packet changes shard once at most.

A round is only 10 us of virtual time, so threads spin. With a plain barrier one descheduled thread would stall all the
others, so a thread that has waited 50 us runs any shard that nobody has begun. On oversubscribed cores several threads
are still no faster than one. mesh-200 has about four packets a round, too few to split.

## Routes

The format picks path number `crc32 % count` among the sorted shortest paths. A chain of 200 diamonds has 2^200 of them,
so the router counts paths from each switch and walks to the chosen one. Counts stop at 2^32, where the remainder is
the hash itself.

Acks first took the opposite pair's own hashed route. Then a cut of a cable that none of a job's flows crosses could
stall it. They now retrace their flow, and barriers keep to the job's cables.
