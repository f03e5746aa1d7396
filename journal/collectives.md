# Collectives: plans, lanes and blame

Timings here are from a 32-vCPU AMD EPYC virtual machine that ran other work, on 12 of its cores unless stated. They vary
by 20% from run to run. Current figures are in docs/results.md.

## One runner, and algorithms as data

Ten collectives in two sizes would have been twenty state machines, each with its own way to hang. Instead a call becomes
a list of steps (send, receive, fold, copy), each of which may name one earlier step that it must not overtake. One runner
moves chunks as far as those links allow. That makes every ring and chain a pipeline without saying so, lets a lane take a
stripe of every step without knowing the algorithm, and lets the checks of mismatched calls be derived from the list.

## Lanes

All-reduce of 100 MB on 2 ranks costs about 65 ms of processor time a rank, nearly all in the cipher and the kernel, and
Gloo takes 75 to 85 ms with no cipher. No tuning of one thread could reach half of that. Median ms on 32 cores:

| lanes | 2 ranks | 4 ranks |
| --- | --- | --- |
| 1 | 120 | 204 |
| 2 | 71 | 124 |
| 3 | 58 | 92 |
| 8 | 32 | 46 to 54 |
| Gloo | 72 to 85 | 104 to 112 |

(The first three rows were taken while the machine's host was busy.) Shared memory between ranks of one machine would win
this benchmark by more, and help no job that crosses a network, so it was not built.

**Wrong guess:** lanes by the NIC's rate, with an unknown rate taken as fast. veth and virtio state none. So each rank
behind a 2 Gbit/s link ran eight lanes: eight flows, each sure that it had 50 Gbit/s. A job alone took 617 ms an iteration
against Gloo's 351. An interface that states no rate now gets one lane.

## Sends on all lanes

Sends first used one lane, and ran at 0.6 to 0.8 of Gloo's speed. Offers and matching stay on the first lane, so order,
tags and any source are decided in one place, and only the bytes are spread. The receiver posts stripes in the order in
which it asks for messages, and the sender queues them in the order in which it is asked, so a stripe needs no header.

Both ends must cut a message alike, but a rank learns the others' lanes only by joining, and two ranks may exchange
messages while a third has yet to come. Waiting for it would have made a send depend on every rank. Instead an offer says
how many lanes the sender has, and the request says how many to use.

Median ms round a ring, in three alternating runs of `beside_gloo.py --calls send`, with 6 lanes for 2 ranks and 3 for 4:

| ranks, size | first lane only | all lanes |
| --- | --- | --- |
| 2, 64 KB | 0.26, 0.26, 0.34 | 0.31, 0.31, 0.25 |
| 2, 1 MB | 1.07, 0.68, 0.79 | 0.60, 0.61, 0.63 |
| 2, 16 MB | 7.4, 7.8, 7.8 | 3.7, 4.0, 4.5 |
| 2, 100 MB | 44, 47, 46 | 28, 26, 28 |
| 4, 64 KB | 0.34, 0.33, 0.27 | 0.30, 0.31, 0.31 |
| 4, 1 MB | 0.85, 0.93, 0.98 | 0.75, 0.74, 0.87 |
| 4, 16 MB | 9.6, 11.5, 13.9 | 7.7, 7.2, 8.9 |
| 4, 100 MB | 61, 64, 56 | 37, 39, 42 |
| 4, 64 KB, on 32 cores with 8 lanes | 0.65, 0.56, 0.69 | 0.70, 0.73, 0.62 |
| 4, 1 MB, likewise | 2.3, 1.8, 2.1 | 1.7, 2.0, 1.7 |
| 4, 100 MB, likewise | 135, 112, 137 | 39, 40, 38 |

On 32 cores, `broadcast`, `scatter` and `all_to_all` of 1 MB stayed at 0.6 to 0.9 of Gloo's speed. On 12 cores with 3 lanes,
that broadcast ran at 1.1 to 1.6 and that send at 1.1 to 1.2. The guess that 8 stripes of 125 KB are too many was
wrong; see the next section.

At first even the first lane reported through its loop's queue, which is simpler to reason about. 64 KB on 2 ranks then
took 0.38, 0.31 and 0.26 ms against 0.30, 0.26 and 0.25, so it now reports at once. The runs above cannot tell whether
that was the cause.

**A race found by reading.** A lane told the first lane that its stripe of a collective was done before its own loop had
sent the acknowledgement. A process that ended at once, without a goodbye, could so leave its peer waiting. It was never
seen to happen. A lane now reports one turn of its loop later.

## Up to 1 MB, the time was in waking threads

A call woke four threads in a row: the lane, the peer's lane, the lane again and the caller.
Running the call on the caller's thread, as `Endpoint` does, would save two of the four and
nothing on further lanes. Polling saves all. Median ms on 2 ranks and 10 cores, from PyTorch:

| who polls | all-reduce, 4 KB | broadcast, 64 KB | scatter, 1 MB |
| --- | --- | --- | --- |
| nobody | 0.154 | 0.218 | 0.340 |
| the caller | 0.108 | 0.115 | 0.336 |
| the lanes | 0.109 | 0.116 | 0.216 |
| both (kept) | 0.053 | 0.074 | 0.138 |
| Gloo | 0.26 to 0.32 | 0.21 to 0.24 | 0.28 to 0.38 |

Training often fills every core, and a count of cores cannot know that. So a poller yields, and if another thread takes
the core for long, it does not poll for 30 times as long. Beside a busy loop on every core, all-reduces on 2 to 8 ranks took
the same with and without polling, within a noise of about 30%. Polling runs from a call, and not from the last packet,
or it would hold a core through a whole burst.

Then, as times Gloo's speed on 32 cores, one run each:

| change | effect |
| --- | --- |
| Messages under 240 KB go before they are asked for | With polling, a 64 KB send went from 0.5 and 0.6 to 2.0 and 1.7 on 2 and 4 ranks. Without it, on 10 cores, polling gave 1.2 and 1.4. |
| Each peer's block starts on another lane. All blocks under 240 KB had gone by the first. | 1 MB: all-to-all on 4 ranks 1.2 to 2.1, scatter on 8 ranks 0.9 to 2.0 |
| A thread that waits completes its own work, and wakes no other | 4 KB on 2 ranks: broadcast 3.0 to 4.6, all-to-all 2.9 to 6.7 |
| Collectives that fold nothing receive into their output | 16 MB: 0 to 15% less time |
| A least stripe of 60 or 250 KB, not 120; chunks of 64 or 128 KB, not 256 | Nothing beyond the noise. Not kept. |

The last three that were kept were measured together. On 8 ranks, 32 cores give four lanes each, all busy with the cipher
and the kernel, and Gloo has no cipher. There 1 MB and more stays at 0.9 to 2.

## What did not make the ring faster

The profile of 4 ranks, 3 lanes and 100 MB: sealing 19%, opening 11%, the kernel's copy 9%, our copy out of the
transport's buffer 8%, folding 5%. Sealing costs more than opening because it reads from main memory. Two attacks, with the
medians of alternating runs in ms:

| design | runs | verdict |
| --- | --- | --- |
| kept: hop after hop, received into the transport's buffers | 76, 57, 56; and later 54, 52, 43, 58 | |
| hops interleaved, so that a chunk is forwarded while in the cache (`alternatives/ring-in-cache-blocks.patch`) | 72, 59, 63 | No gain. It also caps the bytes in flight, which would throttle a job behind a queue. |
| destinations posted, to save the copy (`alternatives/collectives-post-buffers.patch`) | 49, 46, 43, 57 | Perhaps 8%, within the noise, and unsafe as it stands. |

The second is unsafe because a packet is decrypted into a posted buffer before its tag is known to be good. In a reduction
in place, that buffer is input which may still have to be sent, so one forged packet could change the sum. Other
calls do post their buffers, since those hold nothing yet.

Chunks of 256,000 bytes beat 131,072 (50 against 62 ms): the latter is two full batches and a third of a few bytes.

## When an operation is done

A small all-reduce could end as soon as its result is in, a hop before its own data is acknowledged. But a process that
then exits takes unsent or lost data with it, where TCP would have left that with the kernel. So an operation ends only
when its peers hold what it sent. The last acknowledgement can be lost in turn, so a rank that leaves says how many
collectives it finished, and that stands in for it. This needed the transport to report small commits at once.

**A fault that this hid.** "All acknowledged" compared the stream's two counters. A message given to a stream that had
already failed raised neither, so a sender whose receiver had given up could succeed. A test of mismatched blocks caught it
once in some runs. The count of messages sent is now kept outside the stream.

## Naming the rank that failed

In a ring everybody waits for the rank before, so a plain timeout blames the wrong one on all ranks but one. Watching all
ranks costs n squared keep-alives. Each rank watches those a power of two away, and floods what it learns. That names a
rank which has been silent for long. It misses one that is alive and late, or that dies just before the deadline, so a
rank that is near its deadline floods an inquiry, and every rank answers for itself and its neighbours.

A rank that can send but not hear would accuse an innocent neighbour, and be believed. So one that hears none of several
neighbours names itself.

A closing rank does not wait for a neighbour that has stalled, and a stream that is reset drops its unread messages. So a rank
that was paused while the others aborted woke with "it was closed before its end", and not with their reason. Waiting longer would
make every exit depend on the slowest rank. Keeping a failed stream's messages would change all streams, and would not help where the
reset of the opposite stream is read first. So the last notice also travels as the reason of both resets. That holds 200 bytes, so a
longer cause is shortened for such a rank.

## A killed rank

TCP tells Gloo at once. Here it took the whole silence, 60 s. The kernel of a killed rank answers with ICMP, and there
were three ways to hear that:

| option | verdict |
| --- | --- |
| A TCP connection to each neighbour, kept only to see it close | Needs TCP through the firewall too. |
| A connected UDP socket that probes a silent rank | Leaves the main socket alone. But hosts send about one such error a second, and the transport's own retries would use up nearly all. |
| **`IP_RECVERR` on the lanes' sockets** | Kept. The kernel then fails the next send to any peer with the old error, so a failed send is tried twice. |

ICMP can be forged, so it counts only after a silence of 0.8 s. At first any refusal within that silence counted, or 50 ms
before it. The independent check then froze a rank just after it had joined late, and the refusals from before it had
opened its port had it declared dead. Between namespaces, a killed rank is now named after 0.8 to 1.6 s.

The first design failed the group at once. But a process may end without a goodbye as soon as its own call has succeeded,
as the children of `multiprocessing` do, while others go on for a while. So the news is flooded, and only a step that
still lacks something from that rank fails.

## The PyTorch side

- **Compiled with the wheel, or else at first use.** PyTorch's C++ interface changes with each release, and pip builds wheels
  where PyTorch is not installed. A prebuilt module fits one build only. [pytorch-backend.md](pytorch-backend.md) has more.
- **Futures complete on threads of their own.** Their callbacks take the GIL, and PowerSGD's waits for another collective.
  One thread would deadlock there, and a pool would let ranks issue collectives in different orders. So a collective that
  is started from a completing thread is completed by the next one.
- **The store may be stale.** torchrun can keep one store across restarts, and PyTorch no longer prefixes keys with the
  attempt. Restart counts differ between machines, so they cannot serve. Rank 0 names each meeting afresh, and a rank
  believes only a result that holds its own fresh token.
