# Collectives on a host with no cores to spare

With two cores a rank, DDP's 25 MB all-reduce took 33 ms against Gloo's 21. The collectives had lanes of their own: separate
transports with a fixed slice of the NIC each, which bid separately for the network, and of which a rank pinned to two cores got
one. Current figures are in docs/results.md. Those here come from a quiet 32-core virtual machine (AMD EPYC Zen 3) unless stated.
The same binary there takes either about 8 or about 14 ms for one all-reduce, from one minute to the next, presumably as the host
moves the virtual cores between caches. Small differences could therefore not be told apart.

## One transport, served by the caller

A group endpoint now stands on the same reactor as `Endpoint`, and its own threads, striping and ports are gone. The thread that
waits serves the transport. That alone does not keep the background thread out: the peer's first packet wakes it in the few
microseconds between starting an operation and waiting for it. The library cannot see whether a call is blocking, so it guesses that
the caller will do as it did last time. A wrong guess delays an asynchronous operation by 0.5 ms at most. DDP never waits promptly,
so its buckets are never delayed. The gain of this guess was not measured by itself.

The price is that `on_done` callbacks run under the endpoint's lock. A thread for callbacks would have avoided that, but PyTorch
registers one for every call, so each small call would have woken it.

A signature now shares a message with the data that is ready with it. A 4 KB all-to-all among four ranks takes six `sendmsg` calls
on each, three for data and three for acknowledgements, which is the least while success means that the peers hold what was sent.

## The roofline

A rank of four sends and receives 1.5 S in an all-reduce of S bytes, and adds 0.75 S. Through shared memory each byte is copied in and
out, which [shared-memory.md](shared-memory.md) puts at 10.7 ms for 25 MB. An all-to-all copies 0.75 S twice and 0.25 S once, or
5.0 ms. Gloo's all-to-all also copies twice and does nothing else, so that is where twice its speed is hardest.

Over UDP, sealing, opening and the kernel cost about 0.75 CPU seconds for each GB that a rank both sends and receives. That is 28 ms
for the 25 MB all-reduce and 14 for the all-to-all, to be divided among the rank's cores.

## What was tried

Medians in ms from a C++ program on four ranks with one core each, through shared memory, before that used non-temporal stores.
Each cell has three runs.

| all-reduce | 25 MB | 100 MB |
| --- | --- | --- |
| bare rings with no protocol | 14.8, 13.2, 13.5 | |
| hop after hop over the whole tensor | 12.0, 9.7, 11.5 | 46, 42, 48 |
| blocks of 256 KB taken all the way round | 8.9, 13.2, 12.4 | 33, 49, 48 |
| **blocks of 512 KB** | 15.0, 13.6, 12.7 | 61, 49, 56 |
| the same with two staging buffers, not four | 9.2, 7.3, 11.5 | 33, 33, 46 |
| the same with no window, so that the sender waits for posted buffers | 15.8, 8.4, 14.7 | 55, 31, 50 |
| blocks of 1 MB | 9.2, 8.3, 14.8 | 34, 32, 52 |
| blocks of 256 KB in chunks of 128 KB | 10.1, 8.0, 12.0 | 34, 28, 48 |

The machine's two states swamp the settings. In its fast state, blocks take 28 to 34 ms for 100 MB where the whole tensor takes 42 to
46, and in its slow state they gain nothing. So blocks were kept, at a size in the middle of the range. The guess that a second core would
halve the time was wrong: the same runs with two cores and two lanes gave 7.4 to 19 ms, since the copies are bound by memory.

Over UDP, blocks of 1 MB gained nothing (35, 33 and 39 ms against 32, 27 and 36), and they would limit the bytes in flight. A ring
across hosts therefore has blocks of 16 MB, which is the stream's window. Polling through the whole operation gained nothing there
either (29, 27 and 33 ms).

| change | why | effect |
| --- | --- | --- |
| The gathering half of an all-reduce arrives in place | [collectives.md](collectives.md) rejected this, since a forged packet is decrypted before it is checked. But a stream places nothing until a genuine packet of that message has come, and that message proves that the old contents were received. | One copy of 0.75 S less. Not measured alone. |
| All-gather sends directly in small groups | One hop, and the block is read once | Within the noise through shared memory (6.6 to 8.1 ms for the ring, 6.3 to 8.2 direct). Kept for its latency across hosts. |
| Partial results are forwarded from their staging buffers | A reduce-scatter faulted in 0.5 S for each call | 25 MB: 18 and 10 ms before, 13 and 7 after, on a busy machine |
| `memcpy` for `std::ranges::copy` | GCC 12 makes a loop over bytes of the latter | 37 ms to under 15, most of it in the shared ring's own copy |

## Hosts

The ring groups ranks by the address that they listen on, which every rank knows when it makes its first plan. Exchanging a machine's
identity at the join would also group ranks that use different NICs of one machine. But calls may be made before the join has ended,
and would have had to be planned twice. The join checks that all ranks derived the same ring. Its first version compared only the
order, though the block size depends on the number of hosts too.

## Where Gloo is not beaten

Between network namespaces, an all-to-all of 1 MB takes about as long as Gloo's. The guess was that flows with short bursts learn too low a
rate. But on a busy Zen 5 with two cores a rank, three runs took 1.10 to 1.21 ms as they were, 1.16 to 1.25 with a stated rate of
100 Gbit/s, 1.05 to 1.23 on one path, and 1.42 to 1.68 on one lane. One lane is busy for 1.3 ms of each call, and a profile shows no single
cost beyond the cipher and the kernel. Gloo copies the same bytes through the kernel, and seals nothing.

Through shared memory with two cores a rank, all-to-alls of 1 and 25 MB reach 1.9 times Gloo's speed, and not twice. A second core adds nothing
there, since the serving thread does all the copying through the rings. The 25 MB call takes 8 ms, against a roofline of 5.
