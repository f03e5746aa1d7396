# Short calls, and where a call's time goes

## The problem

Between hosts, calls of 52 KB took five to six times as long as MPI's, and a large sum on a shaped link took twice Gloo's CPU time or more.

Unless stated, figures are from `bench/beside_mpi` on a busy Zen 5, with the ranks at real-time priority on four cores. Variants ran by turns in five to fourteen rounds, and a ratio is the median of the rounds'.
Differences under 10% are noise. Traces came from a preloaded library that stamps each system call.

## The roofline

| Work for one rank | µs |
| --- | --- |
| Sending a small datagram, with its way through veth and a bridge | 6 to 8 |
| Reading one | 1.5 |
| Sealing and sending a batch of 63 KB | 8 and 8 to 12 |
| Reading and opening one | 4 and 8 |
| Setting a timer that is the core's next, in a virtual machine | 10 to 25 |
| Waking a thread on an idle core | 35 to 55, and 15 to 40 for the waker |

**A short call costs what its datagrams cost.** The kernel had 58% of a sum of 52 KB, and no function of ours over 1%.

**A large call on one core is within a quarter of its roofline.** A batch each way needs 33 µs, its Acks 4 and its part of the sum 3, and it took 45. The cipher has 16 of those, and the kernel 15.
MPI pays only the kernel's part. So with one core for a rank and no link to wait for, we cannot come under about 1.7 times its time with this cipher.

## Fewer datagrams

Among four hosts, a sum of 52 KB sent each peer a signature, two blocks, a reply to each block, a token and the reply to that.

| Option | Verdict |
| --- | --- |
| Send such calls as urgent data | Not built. They would bypass the control law. |
| Join a pass's datagrams in the socket layer | Not built. Replies go to the peer's source port and data to its listening port, so after any large call they no longer match. |
| Let a reply ride with data to the same endpoint | Not built. A block's reply is due two or three passes before the data that the block causes, so it must wait in any case. It would also lose its DSCP, and prove nothing about its port. |
| **A block's reply waits for the token's, and the signature leads the first batch** | 21 datagrams become 12. |

A prototype had let replies wait by their size, and then every path that did not hurry them stalled for a millisecond. Now the sender marks its packets as patient, and only where nothing but the call's end needs the reply.
The receiver hurries when it closes the call, unless that peer's token is still to come. So ranks need not agree on anything.

| Time, new over old | All-reduce | All-gather | All-to-all | Broadcast |
| --- | --- | --- | --- | --- |
| 2 hosts, 52 KB | 0.67 | 0.67 | 1.02 | 0.83 |
| 4 hosts, 52 KB | 0.70 | 0.67 | 0.67 | 0.70 |
| 2 hosts, 730 KB | 0.70 | 0.80 | 1.03 | 1.01 |
| 4 hosts, 730 KB | 0.87 | 0.87 | 0.88 | 0.90 |

## Sends

Sends of 32 to 240 KB were copied and sent unasked, on a stream of their own, and copied again at the receiver. They now wait for their receive, as larger ones do. That took 210 KB to 0.13 of its time on one host and 0.38 between two, in a prototype.

**It costs a round trip on a long path.** These are simulated round trips until a send of 52 KB and one of 210 KB are done, with the receive posted first. The receive ends half a trip later.

| Round trip | Sent unasked | Rendezvous | 260 KB, either way |
| --- | --- | --- | --- |
| 0.1 ms, 25 Gbit/s | 1.2, 1.8 | 2.3, 2.8 | 3.0 |
| 2 ms, 1 Gbit/s | 1.3, 1.9 | 2.3, 2.9 | 3.1 |
| 40 ms, 1 Gbit/s | 1.0, 1.3 | 2.0, 2.3 | 2.3 |

The protocol could have been kept for long paths alone. It was deleted, since a pipeline's activations are larger than that and its control messages smaller.

## First uses

A receiver that opened late had turned its sender's Offer away, and waited up to 50 ms for the retry. It now remembers the name, and asks. A simulated join of 256 ranks fell from 6.8 ms to 2.3, and their first broadcast of 250 KB from 13.2 times its limit to 11.0.

**That misses the target of 8.** Later broadcasts take 5.4, and the first takes seven round trips more, or eight on a path twice as long. By count, two make the session and two attach the stream. The rest is the law's opening, which doubles from five packets to the 28 that are needed.
All of it is paid once, and costs 0.7 ms. An Answer that carried the first credit would save one round trip.

## Polling behind a shaper

At 2 Gbit/s a rank's CPU time equalled its wall time. The shaper's bucket had lifted the flow's peak over the 3 Gbit/s from which it polls.

| Rule | CPU time at 2 Gbit/s, for 730 KB and 11 MB | Slowdown beside TCP at true rates |
| --- | --- | --- |
| Any peak makes a flow fast | 1, 1 | 1.28 on six seeds, 1.63 on 14 |
| Only polling goes by the sound peak | 0.69, 0.72 | 2.43 on six |
| **Polling and the short buffer both do** | 0.60 to 0.64, 0.37 to 0.46 | 1.62 on 14 |

A flow that TCP starves has a low sound peak too. If it then sleeps but may lead its pacer only as one that polls, it never gets fast again. A bucket of over 375 KB still passes for a fast link at 2 Gbit/s, since a sound span may begin with it. The scorecard's other rows at true rates did not move.

At 5 Gbit/s the second lane now takes under 10% of the CPU time. At 10 it takes 46% and gains no time, but one lane carried only 10 to 12 Gbit/s there, and without a shaper two took 0.6 of its time. So lanes have no rule by rate.

## Early chunks and own blocks

A chunk that came before its buffer was posted got memory from the heap, which gave it back to the system each time. A loop of nothing but all-gathers of 730 KB spent about a sixth of its time on page faults. Such chunks now borrow from 16 spare buffers.
A rank's own block was copied two chunks at a time, which woke a lane. It now does so only with over 8 MB left. One at a time throughout took 100 MB to 1.35 of its time.
Together they took all-gathers and all-to-alls of 730 KB within a host to 0.76 and 0.82, and the CPU time of 11 MB to 0.64.

## Together

The builds before and after this work ran by turns, three times each, on a quiet machine with 32 cores. The rig's parts ran side by side on four cores each. The later build also has that day's changes to the law. Cells give ours over the best peer's.

| | Before | After | Target |
| --- | --- | --- | --- |
| C++ bulk calls against MPI: time | 1.45, 1.42, 1.43 | 1.38, 1.41, 1.35 | 0.9 |
| CPU time | 1.84, 1.81, 1.83 | 1.70, 1.75, 1.68 | 1.2 |
| The worst | 4.8, 4.6, 4.7 | 5.0, 4.4, 5.6 | 2 |
| PyTorch's against Gloo: time | 0.51, 0.50, 0.47 | 0.52, 0.46, 0.51 | 0.45 |
| CPU time | 0.83, 0.82, 0.78 | 0.83, 0.74, 0.82 | 0.65 |
| The worst | 2.5, 2.4, 2.8 | 2.8, 1.9, 1.9 | 1.2 |
| A sum of 52 KB among four hosts | 5.4, 6.4, 5.3 | 5.2, 3.4, 3.3 | 2.5 |
| A float16 sum of 4.7 MB against our float32 one, on one host | 0.96, 1.15, 0.95 | 1.03, 1.07, 1.07 | 1.25 |
| PyTorch's CPU time for 17 MB at 1 Gbit/s | 3.0, 2.8, 2.8 | 2.8, 2.6, 3.0 | |
| At 2 Gbit/s | 2.3, 3.3, 2.9 | 1.9, 1.7, 3.1 | 1.4 |
| At 5 Gbit/s | 4.0, 2.2, 2.0 | 2.3, 2.6, 2.1 | 1.4 |
| CPU time in real DDP, against CUBIC | 2.6, 2.7, 2.8 | 3.0, 3.4, 2.8 | 2 |
| The same in s/GB | 6.5, 6.5, 5.5 | 5.4, 5.4, 5.8 | |

**Only the float16 target is met, and it was before.** These are the causes, as far as they were traced.

- Between unshaped hosts, bulk calls take twice MPI's time, which is near the roofline above. The worst are transfers of 730 KB, mostly sends, which end before a second lane wakes.
- The sum of 52 KB still sends 12 datagrams in four steps, two of which are its closing barrier.
- Up to 2 Gbit/s the CPU time is that of waking for each batch or packet. Above 3, it is that of polling.
- One run at 2 Gbit/s gained nothing. It probably polled again, since this shaper's bucket alone lifts a sound span to 2.7 Gbit/s. That was not traced.

A stream through C costs what it does through C++. Python adds 10 µs to each small message, and a seventh to 3 MB. PyTorch adds 25 to 70 µs to a short call. The NCCL plugin was not timed again.

## What failed

The first three are in [one patch](alternatives/batches-and-passes.patch).

- **Batches that grow with the law's level.** On `bench/noisy_path`'s capped machines, batches of an eighth and a quarter of the level took 23.2 and 23.1 s of CPU against 23.5, and CUBIC 8.2. Packets leave the link one by one, so the receiver wakes for each
  whatever the batch, and each wake-up costs us about 65 µs. With small packets, a quarter of the level also lost the turns: calls took 145 ms against 92. A receiver would have to read only every millisecond or so, which lengthens the loop.
- **Sending as much in a pass as it has read.** A rank that falls behind reads nine batches for four that it sends, and traces showed rings working in one direction at a time. Evening that out changed the time by 0.96 to 1.01, since the core was busy either way.
- **Keeping the background thread asleep while a caller serves** gave 0.92 to 1.10, [as before](polling-through-a-call.md).
- **[Waking a lane as a transfer begins](alternatives/early-lane.patch).** After a pause of 0.7 ms, a lane wakes only as a call of 730 KB ends. Waking it at once took 0.85 to 0.98 of the time without a shaper, but up to 1.33 of the CPU time at 10 Gbit/s, for no gain.
  Waking it only after 24 batches saved a tenth of the CPU time, and cost 2 MB as much time.
- **Fewer probes of paths.** They were a quarter of a 730 KB sum's datagrams in a flow's first 0.3 s, and 3% of them later, so nothing was built.
