# Taking turns with two traffic classes

Most GPU clusters use RDMA, where the control law cannot run. A study had found that equal jobs take turns if the first half of each burst goes in
one switch class, and the second half in a class with nine times the share. It left two things open: the bound among unlike jobs, and how both ends of
a connection agree on a slice's class.

## The bound

The plan was to promote a late burst early, and to budget a job's time in the high class. A [fluid model](alternatives/half_and_timer.py) tried the timer first.
Cells give the mean slowdown over four seeds, or the worst burst over its equal-share time. The lag is the part of a burst whose class is already fixed when the timer fires.

| In the low class | Four equal jobs | Eight | Mesh | Worst, beside a long burst | Worst, with 8 flows beside it |
| --- | --- | --- | --- | --- | --- |
| Nothing | 1.300 | 1.352 | 1.336 | 1.00 | 1.00 |
| Half | 1.002 | 1.004 | 1.118 | **3.00** | **4.39** |
| Half, for at most one solo time | 1.002 | 1.004 | 1.132 | 1.40 | **1.79** |
| Half, for at most half of that | 1.002 | 1.015 | 1.155 | 1.20 | 1.39 |
| The same, with a lag of 5% | 1.002 | 1.004 | 1.162 | 1.40 | **1.79** |
| The same, with a lag of 15% | 1.002 | 1.004 | 1.141 | **1.80** | **2.58** |
| An eighth | 1.002 | 1.005 | 1.132 | 1.50 | **1.99** |
| A 16th | 1.002 | 1.004 | 1.141 | 1.25 | 1.49 |
| **A 24th** | 1.002 | 1.005 | 1.184 | 1.17 | 1.33 |
| A 48th | 1.002 | 1.195 | 1.244 | 1.08 | 1.16 |

A timer cannot keep the bound, because a posted receive cannot change its class. It would also need the solo time, which a job that is never alone cannot measure.
The surprise was that the half is not needed. What separates jobs is the time for which the later one gives way, and a 24th at a tenth of the rate lasts 0.4 solo times.

So every burst is promoted early, by bytes alone. A 24th is about the most for which 10 f + (1 − f) / 0.9 stays under 1.5. That holds even beside a sender that never
leaves the high class, so **there is no budget**: it would protect nobody's bound, and demoting a job would break its own.

### With the real policy

`tests/sim/traffic_classes` plays the shipped policy, schedule and burst learner slice by slice. It showed a fault that the fluid model had hidden. With four slices in flight,
the three after a short head overtook it, and the job gave up nothing. Now the sender holds them until the head has completed.

| Slowdown over five seeds | One class | Slices overtake the head | They wait |
| --- | --- | --- | --- |
| Four equal jobs of 24 slices | 1.354 | 1.227 | 1.002 |
| Of 47 | 1.354 | 1.362 | 1.002 |
| Of 100 | 1.354 | 1.002 | 1.002 |
| A mesh of 16 jobs | 1.324 | 1.198 | 1.143 |
| Three jobs of eight buckets | 1.304 | 1.061 | 1.102 |
| Unrelated periods | 1.156 | 1.118 | 1.126 |

The learner's burst is a whole iteration, but the bound is on each burst that the job waits for. So each stretch between pauses has its own head. A pause that contention
has ever closed lies between overlapped buckets, and is forgotten.

After that nothing was tuned. In 2,000 new mixes, with 1.6 million bursts, the worst took 1.33 times its equal-share time. Those jobs have unrelated periods and often overload their links, so they gain
little: 1.61 against 1.64. The model has no round trips, no PFC and no dependencies between a ring's flows.

One exception remains. A plugin sees only a few slices ahead, so an unexpectedly small burst can fall wholly within a predicted head. Any policy that starts bursts low has this.

### Counts of slices that change

The independent check found two faults. A job that sent one small message in every other iteration never got a head, since heads needed two equal counts in a row.
And when the same bytes came in slices eight times as large, with such a message too, the old head stayed, and put 30% of a burst in the low class.

An iteration now repeats the last only if the sums of its slices' squared sizes agree, which small messages do not change. If the counts differ, the first heads come from the longer
iteration, and are sized for its largest slice. Heads that were announced before a change cannot be recalled.

## The agreement

Only the last design was built.

| Design | Verdict |
| --- | --- |
| The receiver chooses, and tells the sender for each slice. | It doubles the messages, and an eager sender must wait for each. |
| The sender proposes a change, and the receiver answers with a slice number. | It needs a connection back, polling at both ends, and a stall if the answer is late. A cut across grouped tags is hard to get right. |
| The sender announces changes on a third connection. | Silence cannot tell the receiver that no change is coming. A receive is also always pending, even at a clean close. |
| **The sender announces every block of 64 slices at a fixed place, in band.** | Both ends know when a message is due, and a slice's request carries it to completion. |

Its price is that classes are fixed 32 to 96 slices ahead, so the policy must predict. NCCL cuts equal collectives into equal slices, which makes that exact for a job that repeats itself.

It cannot deadlock where the inner plugin would not. An announcement waits only for its own slice's two ends. A held slice waits only for earlier slices of its tag. The parts of grouped
receives are posted in the caller's order in each class, so the oldest open group heads both. NCCL never puts a tag twice into one group, and the plugin refuses that.

The mock ran 10,000 new seeds with no wrong byte and no stall. Six faults were planted in the connection, such as letting a receive pass a half-posted one, and its test caught each.

## What the sources of NCCL 2.32 and Mellanox's plugin changed

- Mellanox's plugin fills its table only in `init`, so the wrapper never copies it. NCCL too reads the optional calls after `init`.
- Version 10 passes a class to `connect`, but that plugin drops it there, and its UCX transports never read one. So version 11 is required.
- `NCCL_IB_TC` and `NCCL_IB_SL` silently win over the communicator's class.
- A listener accepts once, and `connect` keeps its progress in the handle. So two handles are packed into one, and unpacked into memory that lasts. Sending the second one back over a connection
  would fit any plugin, but needs three connections in a row, and would let a rank without the wrapper connect.
- A failed `init` makes NCCL fall back to its own transport, unless `NCCL_NET` names the plugin.

## Real processes

[The results](../docs/results.md#two-traffic-classes) have the figures. The kernel here has no fair queue, so each class is a FIFO, which flows share by their bytes in flight.

The cost of a slice over TCP was first taken from single pairs of runs, which gave −0.5, 1.4, 0.6 and 0.9 µs on a slice of 10 to 12. The benchmark now takes the median of 15 pairs.

## Next steps

Run it over Mellanox's plugin on a RoCE fabric. The first question is whether DCQCN gives a queue pair its rate back quickly after a head. Then try heads in bursts of under 24 slices, which
could fall on only some of a job's channels.
