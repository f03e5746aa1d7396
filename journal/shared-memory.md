# Shared memory between ranks on one host

## The problem

With two cores a rank, a 25 MB all-reduce on one host took 33 ms against Gloo's 21. Every byte was sealed, copied through the kernel
and opened. Bare rings in shared memory took 10.7 to 12.7 ms.

## Where it joins the transport

| Option | For | Against |
| --- | --- | --- |
| A ring as a carrier of packets, under the UDP session with a null cipher | The first plan. It adds no kind of session. | Packet numbers, acks, loss recovery, probes, paths, the pacer and the NIC's queue would each need a case for a link that needs none of them. The cipher would be waived by a flag inside the code that opens packets from the network. |
| **A session of its own, under the same streams** | It has only frames and data. Fencing, credit, commits and restarts stay in `Outbox` and `Inbox`. No packet can reach it. | The table of inboxes had to be split from the UDP session. |
| Rings inside the collectives | A reduction could read from the ring. | Messages, streams and the NCCL plugin would gain nothing, and failures would need a second set of rules. |

Only the second was built. A fragment counts as received once it is in the ring. That is safe because a link that ends is a lost
session, after which the streams already go on from where the receiver stands.

## Finding a neighbour

A Welcome could have carried the name of a socket. But a Welcome passes through relays, so the lab's software switch and every test
of a lossy path would have been short-circuited. The name is therefore a digest of the key and of the address that the endpoint is
bound to. Only that address leads to it, and only in its network namespace. Host names, boot IDs and process IDs play no part, since
containers and cloned machines share them.

A listener on all addresses is found under the wildcard's name, but only if the dialled address is this host's. Otherwise a rank on
another host with the same port would be taken for the local one.

Two mistakes were caught by reading the callers:

- A group dials its own address to learn whether the host's firewall rejects UDP. Through shared memory that probe would always
  succeed, and a rejected peer would be named as dead. So a flow to the endpoint itself stays on UDP.
- A former neighbour whose socket is gone is reported as a refusal, which names a death even where no ICMP gets through. The first
  version remembered neighbours by address alone. A probe under another key finds no socket either, so a paused rank would have been
  taken for dead. It now remembers the key too.

## The default

It is on for groups and the NCCL plugin, whose ranks often share a host. It is off for plain streams, since two plain endpoints on one
host are nearly always an experiment about a network. They read burst statistics, set a NIC's rate or shape loopback, and shared memory
would silently empty all three. When it was first turned on, four tests of groups and of the plugin broke for that reason, and now turn
it off.

## The roofline

[shared_memory_copies.cpp](alternatives/shared_memory_copies.cpp) stands four processes in a ring, on a core each, with no protocol.
Each sends 18 MB and receives 18 MB, from and to memory that is not in the cache. The table gives the GB/s that one process both sends
and receives, on a quiet 32-core virtual machine (AMD EPYC Zen 3). The ways took turns within each run. Six runs on different cores
fell into two kinds, and each cell is a median. The columns' names are an inference, since the machine hides which cores share a
cache.

| Copy in, copy out | Four runs: cores apart | Two runs: cores together |
| --- | --- | --- |
| One private `memcpy`, for scale | 5.8 | 4.5 |
| `process_vm_readv`, which is one copy | 4.6 | 3.8 |
| `memcpy`, `memcpy`, with a ring of 1 MB and records of 64 KB | 3.0 | 2.9 |
| The same with a ring of 256 KB, or of 4 MB | 2.9, 3.1 | 2.9, 2.9 |
| The same with records of 16 KB, or of 256 KB | 2.9, 3.0 | 2.9, 3.0 |
| `rep movsb`, or software prefetching | 2.9, 2.9 | 3.0, 3.0 |
| `memcpy`, non-temporal | 3.4 | **3.6** |
| Non-temporal, `memcpy` | 3.6 | 2.7 |
| Both non-temporal, with SSE2 | 4.5 | 3.4 |
| Both non-temporal, with AVX2 | **4.8** | 3.6 |
| Both non-temporal, four pages at once | 1.6 | 1.6 |
| `memcpy`, then add from the ring, or from a staged copy | 3.1, 2.7 | 3.1, 2.7 |
| Non-temporal, then add from the ring, or from a staged copy | 3.7, 3.4 | 2.7, 2.6 |

The guess was that a small ring would stay in the cache and make the middle copy nearly free. The sizes made no difference. What costs
is moving cache lines between cores, and fetching lines that are about to be overwritten. `process_vm_readv` is no faster than two good
copies, and needs the right to trace the peer, so it was not built. The ring has 1 MiB, so that a sender can run four chunks ahead.

## What each change gained

These are milliseconds for a call of the C++ `Group`, on four ranks with two cores each, on the same machine. The variants took turns
within each run, and each cell is the median of six runs.

| | All-reduce, 1 MB | All-reduce, 25 MB | All-gather, 25 MB | All-to-all, 25 MB |
| --- | --- | --- | --- | --- |
| `memcpy` both ways | 0.88 | 17.9 | 10.4 | 9.7 |
| Non-temporal out, if 4 MiB is posted at once | 0.86 | 17.8 | 9.0 | 8.5 |
| That, and always non-temporal in | 0.63 | 12.6 | 7.5 | 7.6 |
| **That, but each link times both and chooses** | **0.53** | **11.0** | **6.5** | **7.0** |
| The same, copying in on a second lane | 0.63 | 11.0 | 5.9 | 7.7 |
| The same, with passes of 512 KB | 0.67 | 12.1 | 7.2 | 6.9 |
| `memcpy` both ways, with the second lane | 0.93 | 22.5 | 14.6 | 9.5 |
| The roofline, from the first column above | | 10.7 | 5.0 | 5.0 |

The roofline of an all-reduce is 18.75 MB at 3.4 GB/s and 18.75 MB at 3.6. That of the other two is 18.75 MB at 4.8, and a private
copy of 6.25 MB.

Choosing beats both fixed ways, presumably because some of a job's links join cores that share a cache and others do not. In one run
with one core a rank, always streaming took 14.2 ms where `memcpy` took 8.5 and choosing 8.6. The writer's own time is enough to choose
by. It copies half of every fifteenth large record each way, so that both halves meet the same conditions, and it counts votes, so that
an interruption cannot mislead it.

[A second lane](alternatives/shared-memory-on-two-lanes.patch) was expected to give up to twice the speed. It gave nothing overall, and
took a second core, so the serving thread does all the copying.

## What else went wrong

GCC 12 compiles `std::ranges::copy` from constant bytes into a loop over single bytes. That was half of an all-reduce's time in the
first version.

## What is left

Adding straight from the ring would save 4 to 13% of the reducing half of an all-reduce. A stream would have to lend ring memory to its
application, and one slow reader would then hold up every stream of the link. The choice of stores has been measured only on AMD
processors, and other architectures use `memcpy`.
