# The software switch: exact times, coarse wake-ups

**The problem.** The controller reads queues of a few hundred microseconds, and larchmont needs 750,000 packets a second at
`--slow 8`. On the virtual machine used here (AMD EPYC), a wake-up from idle comes 30 to 50 µs late and costs about 30 µs of
CPU. A switch that woke for each packet could be neither quiet nor cheap enough.

**The design.** A FIFO's future is settled when a packet joins it. So a switch works out each departure from the kernel's
arrival stamp, and sends the next process the packet with its time, as a difference from the moment of sending. That needs no
common clock, so one mechanism serves one machine and many, and a real network's delay and jitter still reach the transport.
Only the last hop waits for real time. In virtual time a link holds its rate within 1% with wake-ups 3 ms apart.

Workers see one wildcard socket, which stands for every peer as 127.x.y.z. A socket for each peer would need 49 for each of
larchmont's barrier hubs, and a wrapper on the worker's hop would break its GSO.

All figures below are single runs of 3 to 8 scenario seconds on 12 cores, beside other work, so differences under 0.03 in
slowdown mean nothing.

## How long a round should be

rack-scale, with the first controller:

| round | switch cores | p50 / p99 lateness, µs |
| --- | --- | --- |
| 50 µs, racks split in two (17 processes) | 5.3 | 320 / 3,600 |
| 50 µs (9 processes) | 4.4 | 384 / 5,100 |
| 100 µs | 3.9 | 320 / 6,100 |
| 167 µs | 3.6 | 256 / 4,100 |

Shorter rounds bought no precision, because the cores were the limit. The round is 125 µs for a 10 ms buffer.

## Who runs first

The tail above was not a lack of CPU: a third of it was idle. A switch needs a third of a core, and a fair scheduler gives it
one share among dozens of runnable workers. 12 racks of larchmont at `--slow 5`:

| workers' scheduling | cores used | p50 / p90 lateness, µs | worst burst over equal share |
| --- | --- | --- | --- |
| normal | 10.1 | 7,168 / 14,336 | 3.28 |
| batch | 10.0 | 768 / 8,192 | 2.21 |
| batch, nice 15 | 10.4 | 640 / 6,144 | 1.55 |
| **idle** | 9.4 | 80 / 128 | 1.27 |
| idle, each rack pinned to a core | 6.8 | 80 / 128 | 1.43 |
| batch, pinned, and a 100 µs slice for switches | 4.6 | 5,120 / 14,336 | 9.03 |

Pinning saves 28% by avoiding interrupts between cores, but a rack that saturates its core cannot borrow another, and bursts
took twice as long. The idle class won. A late worker does little harm, since its delay samples are the kernel's. It applies
only to heavy runs, because it also yields to every other program.

That did not carry over to 32 cores. All of larchmont at `--slow 8` gave 1.48 twice, with prompt switches, late workers and 31% of
the machine idle. One run of 3.2 s each, on a host whose hypervisor took the share shown, so the order is only suggestive:

| workers | bursts played | cores busy | taken by the hypervisor |
| --- | --- | --- | --- |
| idle class, free to move, with no real disk | 445 | 65% | 7% |
| idle class, in groups of 8 cores | 364 | 57% | 12% |
| idle class, in groups of 2 | 362 | 57% | 10% |
| nice 19, in groups of 8 | 371 | 78% | 6% |
| **idle class, dealt round the cores one by one** | 500 | 74% | 3% |

The last then gave 1.075 over 7 s, but only once: [crowded machines](crowded-machine.md) goes on from there.

## A wrong guess: that jitter was why real runs trailed the simulator

Real rack-scale gave 1.10 to 1.13 when the simulator gave 1.03. Two ways to remove the switch's jitter were built
(`alternatives/exact-time-switch.patch`): waking at each delivery's own time, and a constant latency in each process that hides
its round.

| switch | p50 / p90 lateness, µs | switch cores | slowdown |
| --- | --- | --- | --- |
| rounds | 112 / 192 | 4.2 | 1.09 to 1.14 |
| exact deliveries | 40 / 192 | 4.7 | 1.10 to 1.13 |
| and a constant 120 µs | 28 / 64 | 4.6 | 1.12 |
| the constant alone | 80 / 128 | 4.1 | 1.10 |

Neither helped. The simulator with 110 µs links in place of 10 µs, and almost no jitter, gave 1.095: the controller was hurt by
the longer round trip. Traces also showed a sender reading the queue in its own NIC as congestion. Both were faults of the
transport, and a quieter switch would only have hidden them.

## Splitting the spine

The first cost model charged a trunk port 1 µs a packet, which gave larchmont's spine two processes. They fell behind by whole
buffers, with a quarter of the machine idle: slowdown 1.66. A port also pays about 10 µs for each round's bundles, and packets
cost twice as much with cold caches. With that in the model the spine gets five.

## Forwarding speed

Bundling a packet as soon as its departure is settled, and not when it is due, halved the heap operations. With batches of 8,
three alternate runs gave 0.86 to 0.92 million packets a second before, and 0.97 to 0.99 after.

Batches of 4, which rack-scale really has, stayed at 0.77 on a quiet core, and the guess was that only larger batches could help.
A bare program then showed what the kernel must be paid for a batch and its acknowledgement, in µs:

| calls | receive 50 B, 5,888 B | send 50 B, 5,888 B | sum |
| --- | --- | --- | --- |
| one for each | 0.95, 1.19 | 3.39, 3.94 | 9.5 |
| `recvmmsg`, `sendmmsg` | 0.63, 0.86 | 2.72, 3.20 | 7.4 |
| `recvmmsg`, and a connected socket for each pair | 0.63, 0.86 | 2.81, 3.18 | 7.5 |

The switches were spending 15.6, so half was their own, mostly on bundles: two system calls and two kernel copies at each hop.
Workers must speak UDP, but switches of one host need not. They now use a ring in shared memory for each pair of neighbours.

| design | million packets a second per core | a rack's switch | the spine |
| --- | --- | --- | --- |
| UDP bundles, one call for each batch | 0.77 | 0.60 | 1.86 |
| UDP bundles, `recvmmsg` and `sendmmsg` (`--apart`) | 0.87 | 0.70 | 1.68 |
| **rings**, and those calls | 1.10 | 0.80 | 4.0 |

In a real run of 15 racks the switches fell only from 2.64 to 2.29 cores. There a round holds few packets, workers have emptied the
cache, and waking them is a tenth of the cost. The benchmark had hidden that by playing all on one core, hence its `--cores`.

Events kill and stop switches, so no ring has a lock or a second writer. A ring of 8 MB that was used round and round would never be
in the cache, so a writer that finds it empty goes back to the start. Barrier messages that bypass a cut can pass between any two
processes. They use UDP, since a ring for every pair would have to be looked at in every round.

Not kept:

- **Passing references, with payloads in one shared store** (not built). Copies are a sixth of the switches' time in a real run.
  But slots that are freed by hand leak when their holder is killed, and a stopped spine would exhaust a rack's store and so drop
  unrelated flows. Slots that are simply overwritten must last five buffers at every NIC's full rate: 3 GB of cold memory for larchmont.
- **A heap comparison with no branch** was slower (0.86 and 0.50 against 1.01 and 1.05, on a noisy machine).
- **Prefetching bundles,** and **a direct-mapped cache of paths,** each saved about 0.5% of a real run.
