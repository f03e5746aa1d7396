# A burst for each style of training

## The problem

The learner was built for DDP, and took an iteration for a burst. For FSDP2 it found no iteration, and four such jobs on one link were
no faster than under `fair`. The first guess was that it had to learn the iteration better. That guess was wrong twice over.

## What a burst should be

A fluid model played four blocking FSDP jobs, each with 24 collectives of 3 ms and 192 ms of computing. Milliseconds lost in an iteration:

| order on the link | 0.2 ms between calls | 1.5 ms |
| --- | --- | --- |
| equal shares | 79 | 74 |
| the law's weights along the iteration | 92 | 74 |
| strict priority by progress in the iteration | 93 | 71 |
| **the law's weights along each collective** | 37 | 26 |
| first come, first served | 37 | 25 |

A job that sends throughout its iteration has no turn to take at that scale, so knowing its iteration is worse than useless. Its burst is the
collective. For DDP the opposite holds. So the one notion is that a burst lies between two long pauses, and the question is which are long.

`bench/training` then played each style on the real core. These are milliseconds lost, over three seeds, under the law as it stood before
this work. Differences under about 8 mean little, and `fair` varies most, since like jobs sometimes drift into turns by luck.

| option | five buckets | blocking call by layer | FSDP | prefetching FSDP | tensor-parallel, NCCL | pipeline |
| --- | --- | --- | --- | --- | --- | --- |
| `fair` | 67 | 41 | 99 | 59 | 217 | 119 |
| the old learner | 14 | 3 | 87 | 88 | 203 | 152 |
| each collective declares its size | 75 | 85 | 91 | 51 | 143 | 72 |
| [each pause ends a burst, and peers' progress is ignored](alternatives/burst-for-each-pause.patch) | 51 | 36 | 100 | 70 | 149 | 60 |
| **an iteration only if one pause is a fifth of the silence** | 14 | 4 | 87 | 69 | 161 | 116 |

Declaring from the collectives looked natural, since they know their sizes. It ruins DDP, and NCCL gives a plugin no sizes. Declaring only
the calls that a caller blocks on would still ruin a loop of blocking all-reduces. The kept rule needs no hook. A forward pass is at least a
quarter of DDP's computing, whereas the longest pause of a real FSDP2 transformer was 11% to 15% of its silence.

Where no period holds, a burst ends at any pause that is not far shorter than those which make up the top fifth of the silence, and is expected
to be as large as the last. That also serves sizes that wander, so the search for loose rhythms went, with its five constants. The median
of five sizes, or their lower quartile, did no better than the last.

**Failed:** measuring the fifth against the time between pauses' ends, which contention does not shrink. It helped the tensor-parallel case
(146 for 170), but DDP with 120 buckets and stalls in its ring was then not recognised.

## Overlap, cut down

Letting overlapped bytes give way was what made pipelines and prefetching FSDP slower than `fair`. A stage's next send does come on time
when this one is late, but the next stage is waiting for it. With overlap switched off:

| | five buckets | four equal buckets | early bucket, 10% jitter | pipeline | short pipeline |
| --- | --- | --- | --- | --- | --- |
| on | 15 | 24 | 20 | 130 | 48 |
| off | 13 | 20 | 26 | 103 | 37 |

Only DDP's small first bucket gains, so only the first fifth of a burst now gives way. Asking for evidence that the job waits at the burst's
end mended half as much, and cost steady DDP jobs 2 ms. Presuming that a small first bucket is overlapped, as was tried before, again gained nothing.

The start of a burst now stays where it was first found, unless a far longer pause or firm evidence moves it. A job begins at the start of an
iteration, so that place is usually right. The marks no longer need to follow a move, and the overlap has six constants in place of nine.

## The real limit is the control loop

With exact sizes, the packet simulator still lost 91 ms where the fluid model lost 37. A trace of real FSDP2 jobs showed why.

- A burst's first window is sent blind, and is 40% of a 3 ms collective. A newcomer is well into its burst before it hears of the queue.
- The loop corrects 69% of its error in a round trip, and the whole collective lasts two or three contended round trips.
- A peer that had nothing left to send stopped reporting its progress, so its last report stood for 10 ms and held the weight down. It now
  reports that it holds nobody up. That alone took a model of the real jobs from 100 ms to 93.

Real FSDP2 jobs on a quiet machine took about 300 ms alone. These are the means of two to five runs on one link, which vary by about 6 ms:

| | ms an iteration |
| --- | --- |
| `fair` | 385 |
| the new learner | 381 |
| and the report of an idle peer | 378 |
| and a quarter of the first window | 372 |
| half the first window, and a gain of 1.5 | 371 |
| a tenth of the first window, which grows only while the queue is short | 373 |
| `fair` with that same start | 377 |

A search over fifteen settings of the loop and the weight found nothing under 0.7 of `fair`'s loss in the simulator, and that needed eight
changes at once. Within so short a burst, a slow start orders the jobs better than the weights do.

The law then took half the first window after a burst that met a queue, under `fair` too. Real FSDP2 jobs now take 371 ms against 374,
and lose 0.93 of what `fair` loses, where the aim was 0.8. Pipelines under `fair` gained more from that start than they did with weights.

## What is left

- A pipeline of two stages often sends in pairs, which look exactly like two equal DDP buckets. It also hears of its neighbour's progress
  through a burst that has nothing to do with its own. The patch above mends both, and halves its loss. No rule was found that tells the cases apart.
- Prefetching FSDP has slack that ends at the next layer. When it is late its collectives run together, and it loses its size just when it is blocked.
