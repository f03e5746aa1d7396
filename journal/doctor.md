# The doctor

An operator's first failures are in the fabric and not in the library: a firewall, a small socket buffer, an MTU black hole,
a queue budget ten times the buffer. The transport survives most of them in silence, at a cost that nobody sees. The doctor
names them before a job runs. `src/doctor` measures into plain records (`measurements.h`), and the advice is a pure function
of those.

The figures are from network namespaces on a 32-core virtual machine with Linux 6.18, under a load average of 13 to 36.
The links are veth pairs with an MTU of 1,500, and the shapers are `tbf`.

## Its own probes, or a real flow

| Option | For | Against |
| --- | --- | --- |
| Run a stream, and read its statistics | Little code | The transport is built to hide defects. It avoids dead ports, finds the MTU and keeps the queue short, so the buffer is never filled. It cannot see the DSCP. |
| Streams for control, and probes on a second port | Reliable control for free | A firewall that passes one port gives a wrong answer, and the probes need their own keys. |
| **Its own messages on an endpoint's sockets, handshake and cipher** | Probes take the ports, interface and socket options that data would. | It needs a small request loop. |

Only the third was built. The other two cannot answer the questions at all, so there was nothing to compare.

The transport lets a session move to another address, for relays. The doctor must not, since it sends a load. Its session's
secret depends on a Welcome that goes to one host, so the first packet that opens proves that address.

## Counting paths

The first idea was to group ports by their delay. On four equal spines, the ports' least delays differed by 2 to 7 us, which is
the hosts' noise, so that finds one path. A traceroute from 32 source ports found 4 of 4 spines in six runs, and 8 of 8 in three.
Linux's limit of six ICMP errors at once did not matter, since each spine has its own. Delays still count where they differ by
100 us, as they may beneath a tunnel.

We had expected the last router to show as one address. It showed as three or four, since Linux answers from the address of its
way back. The count leaves it out.

## A black hole, or a late peer

A timeout cannot tell a packet that vanished from a peer that is off its core. So a small companion follows each large probe on
the same path, as in the transport's own search, and an attempt counts only if the companion is answered. A size fails after
five such attempts. Every working port is tried, because one narrow spine shows on only some of them.

## The rate and the buffer

One burst at full speed would offer a slow path hundreds of times its rate. The load instead doubles every 30 ms, and ends
with 250 ms at twice what got through. Rates and delays come from the kernel's arrival times. A row is the range of three runs
in both directions.

| Shaper | Its limit | Measured rate, Mbit/s | Measured queue, ms |
| --- | --- | --- | --- |
| 10 Mbit/s | 20 ms | 9.9 | 19.6 to 19.7 |
| 100 Mbit/s | 10 ms | 99.1 to 99.4 | 9.6 |
| 1 Gbit/s | 1 ms | 991 to 995 | 0.41 to 0.43 |
| 1 Gbit/s | 10 ms | 993 | 9.8 to 9.9 |
| 1 Gbit/s | 100 ms | 974 to 993 | 99.8 to 102.7 |
| 5 Gbit/s | 2 ms | 4,955 to 4,958 | 2.0 |
| A policer of 102 Mbit/s | none | 104 to 106 | reported as unknown |

The shaper counts Ethernet headers, which are 0.9% of these packets. A limit of 1 ms holds only two whole batches, which veth
passes undivided, so it reads about one batch short. A whole run took 3.9 to 4.6 s.

The rows at 1 Gbit/s have a bucket of 80 KB. With 60 KB, the shaper splits each batch, and the measurement suffered: in 9 of 18
directions the sender could not exceed the link's rate, and the doctor said "at least 991Mbit" with the buffer unknown. In the
other nine it read 767 to 937 Mbit/s. The likely cause is the shaper's timer for each packet, which runs on the sender's core.

The doctor has three ways to be the limit itself: its sending thread, its receiving socket, and its own host's transmit
queue. It detects each, and then says what it did not measure. One thread sent 20 to 32 Gbit/s. Lanes would raise that, but
they belong to the transport's sessions, and a port's buffer at such rates is in the switch's data sheet.

## Between two virtual machines

One trial with a round trip of 10 ms and 1% loss showed two faults. With 16 probes a port and a threshold of 1%, the same loss
was "ok" one way (5 of 512) and a change the other (7 of 512). There are now 64 probes a port, and the threshold is 0.2%. And
one direction showed 46 ms of jitter against the other's 0.6 ms, probably from one stall, so jitter is now the median over five
spans of time. Neither change has been tried between machines.

The queue read 6.4 ms one way and 17.7 ms the other. The narrowest link there was a tunnel short of CPU, which has no fixed rate.

## What is left

- It has not met a physical NIC or switch. The advice about `ethtool` features is tested only on made-up measurements.
- A namespace has no `net.core.rmem_max` of its own, so the end-to-end test of buffers drops a capability and states a fast NIC.
- The kernel here has no `netem`, so paths of different delay are also tested only on made-up measurements.

## A stated class, and real NICs

A class is tried beside the kernel's own TCP, since a switch may classify by protocol. Reno is used, as every user may choose it and it fills a buffer.
Beside TCP the queue never empties, so a spell's least delay is no floor, and one is taken just before TCP starts. The tests tell an `htb` class from a shared `tbf`.

A limit on packets shows when half-size packets carry half as much. It was tested with an nftables limit. Interrupt moderation, the hash of receive queues and a cloud's
counters are read from the driver, and veth has none of them. So only the advice on those is tested, and no physical NIC has answered the queries. The kernel at hand had no RED,
so early drops were tested only by their absence behind a tail-drop queue.

## One queue, or many

Weights act only through a queue that the jobs share. So the doctor overloads the path for 100 ms from three quarters of its ports, and times packets from the rest.

| Option | Why not |
| --- | --- |
| Load from one port | It would overload one of several ECMP paths many times over, and the other ports would pass it as if they had queues of their own. |
| Send the acks' marked packets from idle ports, in the spell that exists | Priority and a queue for each port would look the same. |
| A third host as a witness | Only that shows a queue for each host. It needs a third role in the protocol, and could not tell such a queue from another route. The report names this limit. |

These were reasoned, and only the chosen one was built. It is tested against an `htb` class for each port, since the kernel at hand has no `fq_codel`.

The law now measures noise and rate, so two findings ask for no change: jitter, and a NIC that states more than its path carries. Every cloud machine had drawn both.
