# Lanes

## The problem

One sealed stream stopped at one core's 17 to 27 Gbit/s. Only the collectives could use more cores, by running several
endpoints side by side. Each of those had a fixed slice of the NIC and its own idea of the burst, and was a flow of its
own to the network, so more threads bought a larger share.

## The roofline for a byte

Seconds for each GB. The first group is a loop of Libgcrypt calls on 8,938-byte packets, on one core of a busy Zen 5, as
the least and the median of seven runs. The second is a profile of one lane on the same machine, at an MTU of 9,000.

| step | s/GB |
| --- | --- |
| OCB, from cache to cache | 0.075, 0.086 |
| Seal from memory into the cache | 0.13, 0.16 |
| Open from the cache into memory | 0.13, 0.14 |
| The same two with 1,438-byte packets | 0.22, 0.27 and 0.20, 0.24 |
| Copy from memory into the cache | 0.05, 0.065 |
| Add floats from the cache into memory | 0.07, 0.09 |

| one lane | cipher | our bookkeeping | kernel |
| --- | --- | --- | --- |
| sender, part of its time | 47% | 8% | 45% |
| receiver | 33% | 5% | 62%, a third of it in sleeping and waking |

Plain TCP costs both ends together 0.27 to 0.48 s/GB on Zen 3, which is the kernel's part alone. With 0.27 for the cipher
at both ends, a sealed byte cannot cost less than about 0.55, or 0.62 with a reduction. A model with no protocol measured
0.56 to 0.79, and one lane costs 0.69 to 0.77 on that processor. So one lane is bound by the cipher and the kernel, and only more cores
lift it. Eight busy threads an end slow each other down through memory and the kernel's page allocator: the same model then
costs 0.85 to 1.3 s/GB, which puts the roof for 16 cores at about 100 Gbit/s.

## Workers or sessions

Before building, a model with real sockets and the real cipher compared the two on 16 cores of a quiet Zen 3, at an MTU of
9,000. Gbit/s, as the median and the range of six runs:

| design | splicing | copying |
| --- | --- | --- |
| One thread an end | 24 (19-26) | 21 (18-27) |
| Eight workers, all sleeping on the socket | 83 (78-85) | 80 (69-84) |
| Eight workers, one sleeping there | 99 (93-104) | 95 (86-100) |
| Eight separate sessions | 93 (86-109) | 85 (77-99) |
| Plain TCP, one flow and eight | 43 (28-55), 117 (108-142) | |

Workers lose nothing to sessions, and keep one window and one bid.

## The core stays on one thread

In that model every worker takes a mutex and does its own bookkeeping. The product does not: one thread serves the core,
and hands self-contained tasks to the others through a mailbox each. The design with the mutex was not built in the product.

- Between two calls of `EventLoop::poll()` the application uses its streams with no lock. Workers that need the core
  would stand still for all that time, which is most of the time for a proxy thread that serves many connections.
- A payload's owner, a callback or a shared-memory ring never meets a second thread.
- A worker that loses its core holds up one batch, and not the lock.

The price is that a received batch makes two trips, one to be read and one to be opened, since only the core can reserve its
place. For the same reason `Reactor` and `SharedReactor` stayed two classes. The first is the one threading model, beneath
every interface. The second only decides which of the application's threads serves it.

## Keeping delay and loss true

- A lane stamps a batch just before `sendmsg`. An Ack that beats the lane's report reads the stamp from the task.
- If that call takes over 100 µs, the lane has probably lost its core, and the batch gives no delay sample.
- A batch cannot be lost while it is in a lane. After that it takes a packet that was sent later in time, and not just one
  with a higher number.
- The receiver hands batches to the core in the order of reading, and acknowledges them in that order, control packets too.
  So a slow lane looks like an absent host, which the law already bears.

The simulator has no lanes unless a test asks for them. Its records of four-jobs, rack-ecmp and outages were byte for byte
the same before and after. In the fault search half of the hosts run tasks late and out of order. Removing any of the three
guards on a receiver's moving buffers broke 1 to 10 of 500 seeds. It did not notice the removal of the sender's pins, which
have unit tests instead.

## Lanes and a flow's share

On a link that the kernel shaped, two jobs that always send got equal shares at 4 Gbit/s with eight lanes and one. At 10 Gbit/s
the eight got 10 to 32% more bursts. The first guess was that the one thread could not keep up. That was wrong at this rate. These
are the two jobs' bursts in 8 s of `bench/datapath/mixed-lanes.toml` with `compute = "2ms"`, on a Zen 5 that was half busy:

| variant | eight lanes : one lane |
| --- | --- |
| As it was | 46:42, 46:42, 46:41, 47:40, 46:41, 48:40 |
| No serving thread ever sleeps | 44:44, 44:44 |
| Lanes only receive | 44:44, 44:44 |
| A slow `sendmsg` on a lane still gives a delay sample | 48:39, 48:40 |
| A contended flow uses lanes only above 10 Gbit/s | 46:41, 45:43, 45:43, 46:42, 45:42 |
| **The same above 15 Gbit/s** | 45:43, 45:43 |
| A contended flow never uses lanes | 45:43, 45:43 |

A thread that waits for its lanes polls, and so meets its pacer's deadlines. One that sleeps woke 200 to 400 µs late a tenth of the time,
and a pacer earns no credit. Polling in every sender would cure that, at the price of a whole core for each. Never using lanes under
contention would leave a fast link to two jobs that need them. So a contended flow stays on one lane below about one lane's rate.

That does not help at 20 Gbit/s, where the eight got 119 bursts to 52. With no lanes under contention it was still 109 to 62, and two jobs of
one lane got 88 and 82. A sender that is near its thread's limit cannot make up for lost time, and its neighbour takes what it leaves.
A quiet Zen 3 shows the same: with the chosen rule, the eight got 0 to 5% more at 10 Gbit/s, and 1.7 to 1.8 times as many at 20.

## Ranks that share a NIC

`bench/collective/shared_nic.py` puts eight ranks behind each of two NICs, and tells them nothing. On a quiet Zen 3 no case's median burst
was over 1.1 times its equal share, but 112 of 7,200 bursts broke the bound, by up to 3.9 times that share. The ring had 16 in each run, which
is one for each rank. In runs on a busy machine that listed them, the ring's were nearly all first bursts, of 60 to 74 ms against a share of 30.
The likely cause is that a flow with no stated rate must first find one, but that was not confirmed. Most of the unequal pairs' late bursts
came later in the run. Neither is fixed.

## What each step gave

The first version gave only 30 to 38 Gbit/s with eight lanes on a quiet Zen 3, or 37 to 44 by copying, against 77 to 91 for eight
endpoints. It kept about 7 of 16 cores busy. Lanes slept 500 to 1,000 times for each GB, and a profile showed them sharing cores.
The variants below raised that to 58 to 67.

Separate runs on the busy Zen 5 ranged from 39 to 83 for one binary, so the variants below ran by turns in one process. Gbit/s, as
the median and the least of 15 rounds, beside 75 and 54 for eight endpoints:

| variant | rate | CPU s/GB |
| --- | --- | --- |
| Lanes poll for 50 µs | 63, 52 | 1.37 |
| They earn up to 500 µs more by working | 68, 52 | 1.53 |
| **The serving thread also polls for 300 µs** | 76, 49 | 1.49 |
| The same, but lanes do not move off each other's cores | 73, 36 | 1.46 |
| The same, with 3 tasks queued for each lane instead of 6 | 77, 40 | 1.47 |
| Four times as much polling | 79, 50 | 1.52 |

So moving lanes apart shows only in the worst round, and its case is weak. Six tasks gave a tenth more than three with four lanes
sending both ways. Prefetching a task's records was not measured by itself.

A profile then showed the receiver's serving thread spending over a third of its time in the cipher and the kernel, while its lanes polled for 44% of
theirs. It took a queued task whenever it was idle for a moment. Those were under a tenth of the tasks, but each is several times as long as
the bookkeeping for one, and a batch that it had read was also its to open. On the busy machine the variants could not be told apart. On
a quiet one they gave these Gbit/s, as the medians of nine rounds in each of three runs:

| variant | rate | CPU s/GB |
| --- | --- | --- |
| The idle serving thread takes a queued task | 61, 60, 63 | 1.98, 2.05, 1.93 |
| **Not while three lanes are awake** | 77, 74, 67 | 1.58, 1.67, 1.81 |
| That, and four reads ahead for each lane instead of two | 81, 73, 54 | 1.52, 1.65, 2.29 |
| Those, and ten tasks queued for each lane instead of six | 69, 69, 74 | 1.74, 1.73, 1.64 |

[Resting a lane](alternatives/resting-lanes.patch) after it loses its core lost. With a spinning process on every core, four lanes gave
6.4 to 18 Gbit/s without it, 6.7 to 8.7 with it, and one lane 5.5 to 7.9.

## Wrong guesses

- That splicing could simply go. Lanes do better by copying, since a splice corks its socket and needs a lock: with two
  lanes, splicing gave 17.5 to 25.6 Gbit/s and copying 25.4 to 32.9. But one lane gave 16.4 to 18.2 by splicing and 11.7 to
  15.4 by copying. So the serving thread splices while no lane is sending.
- That a woken lane would get work. It fell asleep again while the serving thread ran one long task.
- That prefetching the next packet would speed the cipher on cold memory. At 8,938 bytes it gave nothing.
- That path probes explained the cost of many paths. On loopback there is one for every 60 to 75 batches.

## Not built

A durable stream's CRC runs on the serving thread, at about 175 Gbit/s from the cache.

On Zen 3 nearly all 16 cores are busy, much of the time in polling, so the serving thread is the likely limit. It still plans
and acknowledges each packet by itself. At an MTU of 1,500 eight lanes reach only 51 to 58% of eight endpoints. Planning a run of equal packets
as one record is the next step.

One lane remains about a tenth slower than release 0.1. Many paths are the suspect: in one noisy pair of runs, a single path gave 13.6
Gbit/s against 10.9, with a third fewer Acks and a quarter as many sleeps at the receiver.
