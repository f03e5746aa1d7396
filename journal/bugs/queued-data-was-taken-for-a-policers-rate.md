# Data that was queued ahead was taken for a policer's rate

## Found by

The tester of timing, and traces of that script.

## How it showed

The smaller of two jobs behind a policer took up to 4 times its share, in about one round in six (`sharing/second-job-behind-a-policer-starves`). In most
rounds a flow's top rate was above its NIC's 200 Mbit/s, by up to 3.5 times.

## Cause

A flow measures a policer by the times at which it hands packets to the kernel, and some spans showed far more than the NIC can send. Most likely the
sender was queueing data ahead, as it does on a busy host. A flow that is far below its top rate puts up with loss, and its neighbour gives way.

## Fix

No measurement exceeds the most that the flow may send at. In 15 rounds each, side by side, no top rate was too high, against 14 before. The worst job had 17
late bursts against 27, and 1 round failed against 2. That is too few rounds to prove a gain, and the script's fault is **still open**. Simulated traces show two more causes:

- A flow that has lost its top rate takes its share for the policer's rate, and then keeps to half of that for a neighbour that it takes for TCP. That lasts
  until its next push, up to 4 s later.
- A policer drops few packets of a flow whose NIC is no faster than it, and many of a slow neighbour's. The first never sees heavy loss, and so never slows down.

## Cost

None is known. In 100 random simulated sets each, late bursts went from 281 to 285 for pairs, and from 354 to 349 for three to six jobs.

## Test

`Policed.DoesNotTakeDataThatWasQueuedAheadForAHigherRate`, which fails without the fix.

## Tried and failed

The spans looked like the work of reordered packets. But the top rates stayed too high when spans ended only between Acks, and when they left out overtaken
packets.
