# Planning by the measured rate

## The problem

The planner believed the driver, or assumed 5 Gbit/s. [Between real machines](wide-group.md) the driver stated 10 Gbit/s where 0.7 passed, so rows of 64 hosts exchanged directly where a ring would have been faster.
On six machines capped at 200 Mbit/s, a sum of 1.8 MB took 201 ms in two rows of three, and 154 to 177 in one ring.

Figures here are times over the limit in `simulated_group`, from single runs under release 0.5's law, unless they say otherwise. [The manual](../docs/internals/algorithms.md#the-measured-rate) describes what was built.

## What to measure

| Option | Result |
| --- | --- |
| The transport's peak rate | Not tried. A shaper's bucket makes it 3 to 7 times the link, and it belongs to the law. |
| The call's bytes over its time, as a prototype did | By reckoning, a ring that waits for its hops then measures a rate at which it seems right, and stays up to four times too slow. A late rank of a gather finds its data waiting, and measures any rate at all. |
| Each chunk's time less a round trip, and the best of those | Not tried. One chunk fits in a shaper's bucket. |
| **The bytes sent, over the time in which any of them may have been leaving** | It gave 24.3 to 24.8 Gbit/s of 25, and 0.57 to 0.69 of 0.7. |
| The same, less 100 µs for each chunk's time in the hosts | A well-fed ring sends each chunk just in time, so this left no time at all. It measured 100 to 380 Gbit/s of 25, and took a 3 MB sum on 16 hosts from 1.11 to 1.69. |

Without that allowance, real hosts would make small chunks seem slow, which would choose a ring, whose chunks are smaller still. So a call whose chunks are under 64 KB and take under 200 µs tells nothing.

A first call spends much of its time on opening. Six hosts at 25 Gbit/s and 20 ms measured 329 Mbit/s under the next law, and kept the ring for a second call. Taking the later half too gave 2,450.

## How ranks agree

The closing tokens reach every rank, and a maximum does not mind by how many routes. But ranks have different numbers of calls in flight, so a rate must take effect at a fixed place in the program.
The prototype held back all calls behind a timed one. That would serialize ZeRO's broadcasts again at every timed call. Now the next timed call of that size adopts the rate, and from the eighth on it seldom has to wait.
With that wait removed, the test of calls in flight fails at once, on differing signatures.

We first made a timed call wait for its acknowledgements before its barrier, since a broadcast's root has its result before it has sent a byte. A rank now states the last timed call's rate if that is greater, and does not wait.

A barrier is excused from its tokens when a rank leaves, so its maximum can then be partial. The next call is doomed anyway, but it would have failed for "different algorithms" and not for the departure. So such a barrier passes on
a mark, and a call with that mark is never verified.

## What the driver's rate still does

It caps the measured one. It also sizes the all-to-all's budget, which only caps the law, and says whether a NIC is too fast for one rank. A measurement cannot say that, since one rank never measures more than one rank can send.

## What it gained

| 64 hosts at 0.7 Gbit/s and 2 ms; later calls, and the first | Release 0.5 | Measured rate | With the next law too |
| --- | --- | --- | --- |
| 4 MB, no stated rate | 1.97, 2.20 | 1.54, 1.56 | 1.51 |
| 4 MB, 14 times the rate stated | 2.02, 2.06 | 1.67, 1.48 | 1.50 |
| 4 MB, the true rate | 1.16, 1.28 | 1.15, 1.22 | 1.13 |
| 19 MB, no stated rate | 1.69 | 1.33, 1.39 | |
| 19 MB, 14 times the rate stated | 1.64 | 1.55, 1.71 | |
| 19 MB, the true rate | 1.02, 1.06 | 1.02, 1.06 | |

Release 0.5's column is from other seeds, and another seed gave 1.59 and 1.46 for the first two rows of the middle one. The next law was still changing: two earlier builds gave 1.39 and 1.32, and 2.33 and 3.44, for those rows.

**The target of 1.2 is missed, and the rest lies in the transport.** All three kinds of NIC now get the same plan, step for step, and the one that states its true rate takes 1.15. Each host has a ring's flow and six direct ones, which fall idle in turn.
Without a rate, each must find its pace again. The next thing to try is to give flows the group's measured rate as their NIC's.

Up to 16 hosts now stand in one row, since the rows fix the bits and so cannot follow the rate. On 16 hosts at 200 Mbit/s with 10 Gbit/s stated, sums of 2, 3 and 5 MB went from 1.80, 1.88 and 1.86 to 1.36, 1.35 and 1.47, by both changes together.
At a true 25 Gbit/s the one row costs a 2 MB sum 1.22 against 1.15, and nothing from 3 MB on.

A fast, long path pays once: its first call takes the ring, and its second opens the other flows. Six hosts at 25 Gbit/s and 20 ms took 161, 82 and then 42 ms, where the second call used to be fast already.

## Slices

A ring whose hop held under 128 KB had one segment. A host passes on only whole messages, so its NIC idled for the delay of every hop, where a ring over TCP streams.
More segments would change which block an element is in, and so its bits. A slice is a part of one block of one segment, which keeps them, so slices may follow the measurement.

| Later calls, on seeds 1 and 2 | No slices | Up to 4 messages in a hop | 8 | **16** | 16, of 32 KB or more |
| --- | --- | --- | --- | --- | --- |
| 16 hosts at 200 Mbit/s with 1 ms of jitter, 1.9 MB | 1.87, 1.86 | 1.37 | 1.31, 1.32 | 1.31, 1.32 | 1.42 |
| 32 such hosts, 3.9 MB | 1.56, 1.37 | 1.56 | 1.47, 1.53 | 1.54, 1.51 | 1.41 |
| 64 hosts as above, 4 MB, no stated rate | 1.52, 1.77 | 1.52 | 1.27, 1.38 | 1.37, 1.31 | 1.30 |
| 14 times the rate stated | 1.45, 1.54 | 1.45 | 1.39, 1.37 | 1.32, 1.44 | 1.37 |
| The true rate | 1.56, 1.30 | 1.56 | 1.14, 1.16 | 1.09, 1.09 | 1.10 |

The rest of the gap was not the flows' pace, as guessed above, but their bids: the second level's flows ran alone with a tenth of one. With [a bid for each level](wide-jobs.md) too, seed 3 gave 1.13, 1.13 and 1.10 for the last three rows,
and 1.35, 1.23 and 1.29 for their first calls. The 32 noisy hosts stayed at 1.60.

**Slicing by a guessed rate was a trap.** On a fast, long path the slices were too quick to time, so the rate stayed unknown and the ring was kept for ever. Slices now wait for a measured rate, and last 250 µs at it.

## First calls

A first broadcast of 250 KB to 256 ranks on 32 hosts took 93 times its limit, against 5.3 for later ones. Each hop opened its stream only when its data came, and its receiver only once the call was verified, so Offers were turned away and waited for a retry.
Both ends now open every stream when the call starts. That gives 8.6, against a target of 8, and 13.2 under the next law. What is left is four round trips: two for a new session, one for the stream, and one that was not traced.
A rank that calls late turns an early Offer away. It now [asks for that Offer](short-calls.md#first-uses) when it opens.

## Calls side by side

Each size class ran one call at a time, until its last acknowledgement. Streams for each root would have let broadcasts overlap, but would slow the earliest call, and open new streams for every root. Instead each stream carries the calls' chunks in their order.
A call that needs other flows than the last waits for that one's sends, so that a job never bids twice. Four broadcasts from each of two hosts went from 131 ms to under 80, where one way takes 64. Twenty small ones over 20 ms went from 442 ms to under 120.
