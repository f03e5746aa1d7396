# Learning bursts that nobody declares

DDP sends an iteration as buckets, and each bucket as ring steps. There are pauses at every level, and above them come
evaluations and checkpoints. Urgency needs the size and the start of the iteration. Contention stretches and swallows the
pauses, but never changes a byte count.

| option | why not |
| --- | --- |
| a fixed pause, say 20 ms | A large model pauses longer between buckets than a small one between iterations. |
| half the longest recent pause | One checkpoint hides every iteration after it. A convolutional network has two like pauses in each iteration. |
| the period of the message sizes | Blind to pauses, so a burst of equal messages has a period of one message. |
| **the byte distance at which the longest pause comes back** | Kept. |

These were rejected on paper. The kept one looks, at each pause, for two equal rounds that end there, and whose three
bounding pauses are clearly longer than those inside. The start of the job counts as a pause, so it knows at the start of
the third iteration. From then on it trusts the byte count, and takes a pause in mid-burst for a late peer. It remembers a
pause until 48 later ones have been as long, which keeps the long pauses of the distant past in bounded room.

[Later work](training-styles.md) limited it to jobs with a long pause, and replaced the median of five with the last size.

## What failed

The tests play five shapes of job with 20 seeds, through checkpoints, evaluations and changes of model.

- **Taking the shortest rhythm that fits.** With equal buckets that is the bucket, for ever. It now takes the one with the
  longest pause.
- **Letting only a pause that recurs at the same offset rule a rhythm out.** Then 4/3 of an iteration, bounded by two
  ring steps, passed: the true boundary lay at another offset in each round. On many seeds a third of the iterations were wrong. Now any
  rival in both rounds rules it out.
- **Pauses from 0.5 ms.** A ring drains for a round trip between steps. 2 ms is too short to be a turn anyway.
- **Trusting two equal sizes among sizes that wander.** Chance gives those often. While sizes wander, it keeps to the
  median of five.
- **Epochs.** Twenty-five iterations and a checkpoint look exactly like twenty-five buckets and a forward pass. After an
  evaluation had unseated the true rhythm, the epoch was adopted, and nothing could displace it. The only difference is in
  absolute time, so a rhythm that has foretold two seconds of pauses is never absorbed into a larger one.

## What it cannot know

During the first two iterations, equal buckets at even spacing pass for iterations. If they are so slow that their pauses
add up to two seconds, they stay so. If a job changes to smaller bursts and much shorter pauses at once, those pass for
buckets until the old size has been sent.

## On real jobs

Four DDP jobs behind a 2.5 Gbit/s link had the size, 16.8 MB, by the third iteration, and still took no turns: they lost
66 ms an iteration and a quarter of their packets. The learner was not the cause. The interface stated no rate, and the
rate learned in its place had ratcheted up to 32 Gbit/s, since a filled hole or bunched acks report a whole window within
a millisecond, and each false rate caused more holes. With a span of four round trips at least, jobs paced by sleeping lost
6.6 ms, and drops fell from 10,000 to 8.

The rig had three faults of its own:

- `gso_max_segs 16`, meant to make drops finer, has the kernel cut larger UDP batches into single packets. The router's
  core then saturated, and round trips reached 74 ms behind a 10 ms buffer.
- Jobs started up to 5 s apart, so they hardly met. They are now held after one iteration and let go together.
- The processor's speed drifted by more between two runs (245 against 263 ms an iteration) than was lost to contention.
  Time lost now counts only the time that a rank waits.

**No gain:** DDP's small first bucket leaves 100 ms before the main one. It has little progress, so it waits, and the age
that it gathers then lifts the main bucket over jobs whose turn it is. Forgiving that age at the next pause
(`alternatives/forgive-hidden-buckets.patch`) lost 7, 11, 16 and 34 ms an iteration over the first 30, against 0, 8, 17 and
21 without, and 27 to 39 on Gloo under CUBIC. The jobs were paced by sleeping. [The later work on real DDP jobs](overlapped-buckets.md) took this up again.
