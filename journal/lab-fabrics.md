# Many paths and harder links, on all three fabrics

A real spine is many links behind a hash, and the control law must keep its bound behind policers, beside TCP and on longer routes.
The lab could show none of that on every fabric. Current figures are in docs/results.md.

## Source ports through the software switch

The switch is an ordinary program, so it cannot forge a source port. Yet a receiver must see each of a sender's ports as another,
and its reply must find the same one again. These options were weighed by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| a raw socket | It needs privilege, and `taketurns run` needs none. |
| the port's number in the source address, 127.rank.high.low | It needs no table and no more sockets, and was my first choice. But a receiver treats a new host as a move, and a new port as another path. The lab would have tested code that real fabrics never reach. |
| 64 sockets for each switch process, bound by the launcher | Each of 3,000 forked workers would inherit thousands of descriptors. |
| **a socket for each slot, opened on first use** | Deliveries from different slots cannot share a system call, and reading takes an epoll. |

The hash reads slots and not the ports' numbers, since the far switch knows only the slot. A port that replaces another takes the slot
that has been silent for longest, so it still draws a new path.

Packets of one pair on one route keep their order whatever their ports. Otherwise bundles that overtake each other between two
machines would make a single route look like several.

I first read the sockets one after another. A ring's acks then joined their worker's link behind data that had been sent after them.
The switch now merges what it reads by the kernel's stamps. On 18 s of rack-ecmp, three seeds went from 1.131, 1.135 and 1.129 to 1.130, 1.124 and 1.123.

The workers first took ephemeral ports. Each has its own address, so they would not run out themselves. But 93,000 random draws from
28,232 numbers leave about 1,000 for every program that binds all addresses, and one run's source port could be the port that
the next run's workers must listen on. They now share a range below the ephemeral one.

## Classes without a queue

A port stores no packets, since a FIFO's future is settled when a packet joins it (simulator.md). Strict priority breaks that: an ack
that comes later delays data whose time is already given. An exact model needs a second event for each packet at each port, and in the
software switch it could no longer send a packet on before it is due.

So waiting data keeps its time, and the data after it pays. The rate and the shared buffer stay exact. Only acks are marked, so a
wait is off by their share of the link. The model would be wrong for a bulk flow in a high class, which no scenario can ask for.

The kernel that I had lacks `prio`, and `pfifo_fast` ignores the top bits of the DSCP. `htb` under the `tbf`, with rates that never
bind, is strict. Against a queue that Reno kept full, the median time to an ack fell from about 250 ms to 17 ms in the software switch,
and from 290 ms to 7 ms in the kernel.

## A policer

A token bucket is a FIFO whose packets leave at once, so it is the same port with one line changed. It is a property of the link,
with the link's own rate, so that solo times and bounds need no new rule.

The kernel had no `police` action. The byte limit of nftables has a bucket of at least a second, as I recall its source; I did not try it.
A `tbf` with room for one batch showed a mean queue of 0.01 ms. With CUBIC behind a 5 ms bucket, bursts took 59 ms there and 58 in `sim`.

## Delay without netem

A delayed link's near end writes to a hardware address that nobody has. The far kernel ignores those frames, a packet socket reads them,
and a process sends them down the same cable later, past the queue. One neighbour entry turns it on and off. It needs no second
cable, no filter and no `/dev/net/tun`, which was closed to ordinary users.

## TCP in the simulator

An earlier CUBIC (alternatives/simulated-cubic.patch) was a change to `mltcp`. It restarted its window after each pause, which the kernel
fabric turns off, and its growth had no state for Reno's window. This one follows RFC 9438, grows only while the window limits it, and counts
the millisecond that Linux queues at its own NIC.

| | kernel | `sim` |
| --- | --- | --- |
| CUBIC's bursts after a route grows by 5 ms each way, in ms | 205, 104, 73, 66 | 166, 100, 76, 67 |
| mean queue under CUBIC, in buffers of 1, 4 and 16 ms | 0.26, 2.3, 10.2 | 0.59, 2.3, 9.1 |
| the same with Reno beside CUBIC | 0.24, 2.0, 5.3 | 0.55, 2.2, 6.9 |
| time lost on four-jobs: CUBIC, Reno | 0.14, 0.09 | 0.12, 0.12 |
| time lost on three-bottlenecks | 0.17, 0.15 | 0.17, 0.23 |
| overload's slowdown | 1.90, 1.92 | 1.99, 1.93 |

The first three rows are single runs on a busy machine, and the last single runs on an idle one. Time lost is the mean of three seeds
in the kernel and six in `sim`. The kernel samples its queue at instants and `sim` gives the longest wait, which inflates `sim` at 1 ms.
One difference is real: behind a NIC four times as fast as the link, a lone CUBIC kept a queue of 0.2 ms in the kernel and 3.4 ms in `sim`.
Linux's HyStart also ends slow start by the spacing of acks, which I left out, and I did not check that this is the cause.

## A clock step is no event

Every event but a mild `degrade` excuses the bursts that it hits. A step must excuse none, so it is a key of the job.

## The simulator's speed

The profile of rack-ecmp and mesh-200 is still flat. About two fifths is the simulator, mostly waiting for memory, and no function passes 9%.
Two things had grown: acks no longer fitted a packet's own bytes, and each of a flow's 32 ports had its own copy of the same few routes.
Mending both left the records the same byte for byte. The best of three runs on a busy machine went from 3.5 to 3.2 s on 10 s of rack-ecmp, and from
3.6 to 3.2 s on 4 s of mesh-200, which is within that machine's noise.

What decides the speed is the size of a batch. With one packet in each, 10 s of rack-ecmp is 2.4 million batches for as many packets.
