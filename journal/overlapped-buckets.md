# Why real DDP jobs lost more than the lab's

Four DDP jobs lost 11 to 33 ms an iteration where the lab's workers lose under 2. A trace of every ack showed that the
size was known and right, and that turns were blunt: a newcomer took a quarter of the link or more at once.
To try causes quickly, `bench/training` plays such jobs on the real core in virtual time. It loses as the real ones do,
and the same with the starvation guard off.

## What any order can reach

A fluid model of the example, with no delay and a perfect scheduler. Milliseconds lost in an iteration:

| jobs | equal shares | first come, early buckets first | first come, early buckets last |
| --- | --- | --- | --- |
| alike, link 85% busy | 36 | 6.1 | 0.9 |
| the same, with 10% jitter in place of 3% | 30 | 8.5 | 4.4 |
| speeds spread by 8% either way, link 85% busy | 34 | 20 | 15 |
| the same, link 60% busy | 20 | 21 | 20 |

**Wrong guess:** that jitter from one iteration to the next was the limit. It costs little. Lasting differences in speed
cost much, since jobs of unlike periods must pass through each other. On a virtual machine, a rank's speed depends on what
its core's other thread is doing.

## Causes in the product

**The early bucket.** DDP sends 2 MB near the start of the backward pass, and the rest at its end. The first can wait
80 ms for nothing, but took a quarter of the link from the job whose turn it was. Worse, the pause after it is often the
iteration's longest, so it passed for the end of the burst and had the highest urgency of all.

Timing alone cannot tell the two pauses apart, but its changes can. After a wait, a pause keeps its length. During
computing, it keeps its end. `Overlap` weighs that for each place where the job pauses.

| option | the example | a slower copy | verdict |
| --- | --- | --- | --- |
| nothing | 10.0 | 5.4 | |
| the backend says when the backward pass begins and ends | 5.1 | 2.2 | Right from the first iteration, but only for PyTorch, and needs a new call in every interface. Wrong for a hook that blocks. |
| **learned** | 5.9 | 3.1 | Kept. It needs a few contended iterations, and without contention it is not needed. |

Moving the boundary on light evidence gave 3.6 in place of 7 to 9 over the first 50 iterations of a job with a long
backward pass. But it split the bursts of jobs with mere noise in their pauses, which the learner's tests caught, so it
needs strong evidence at both pauses. Asking less only where the burst ends in a small bucket
([the patch](alternatives/move-start-sooner.patch)) gave 7.2 for 9.3, and still failed one of those tests.

Taking a small first bucket as overlapped until shown otherwise gained 0.2 ms, and
would delay one that is not.

**The ceiling taken for the link.** With no stated rate, a sender may go at 1.5 times the best that it has seen. Urgency
measured bursts against that, so each looked a third shorter, and always slow. Both raise the tolerance towards its limit,
where all bursts look alike. Against the path's rate, three jobs of five buckets lost 10 ms in place of 17, and six short
jobs 11 in place of 21. Lowering the ceiling itself did less, and slowed the first iterations.

**Progress is flat at the start of a burst,** which is where the order is decided. A term of `1.5 ln(r + 0.05)` took six
short jobs from 11 ms to 3, and jittery ones from 15 to 9. It also keeps short bursts from passing long ones: added to
the law of the time, mixed-cluster went from 1.151 to 1.167, with 29 bursts over the replay bound. The law took it with
a weight of 0.65.

## A cause in the measure

The example took a job's waiting to be rank 0's time less rank 0's computing. So it counted the wait for a slower rank 1,
which differs more between two runs than contention does. It now subtracts the slower rank's computing, for every backend.
