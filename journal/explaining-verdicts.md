# Explaining the audit's verdicts

## Settled, without taking turns

`settled_after` was the first iteration from which the slowdown stayed near its final level. Jobs that collide in every iteration
meet that at once, so the worst runs were "settled after 0 iterations". A run needed a test of turn-taking that uses only its own record.

Two were tried, on steady states. *Collision time* is what bursts took beyond their solo time while a neighbour was sending, in solo times.
The other is the bursts' time over their replay time, which should be below 1 when one gives way to another.

| Scenario | Collision time: `taketurns` | `fair` | CUBIC | Over replay: `taketurns` | `fair` | CUBIC |
| --- | --- | --- | --- | --- | --- | --- |
| four-jobs | 0.02 | 0.93 | 0.70 | 1.05 | 1.05 | 1.03 |
| three-bottlenecks | 0.03 | 1.03 | 0.53 | 1.05 | 0.97 | 0.86 |
| rack-ecmp | 0.16 | 1.77 | 4.08 | 0.18 | 0.46 | 1.15 |
| mice-and-elephants | 0.61 | 1.67 | 1.65 | 0.83 | 1.05 | 1.18 |
| mixed-cluster | 0.89 | 1.13 | 1.19 | 0.98 | 1.08 | 1.10 |
| overload | 4.08 | 4.44 | 4.00 | 1.06 | 1.05 | 0.96 |

The guess was that either test could pass a run. The second failed: mere unfairness passes it, and so does nearly any run under ECMP, where the
replay is the slower of two routings. So only a collision time of at most 0.25 counts as turns. Unlike and overloaded jobs are then
"not in turns" even where they give way well, and the summary prints the figure so that policies can still be compared. The old figure remains as `steady_after`.

## Absent hosts

A late burst on a busy machine could not be told from one that the law starved. A thread that wakes every millisecond would see every
absence, but would add a thousand wake-ups a second for each worker to the machine that it watches, so it was not built. A worker instead reads
the kernel's count of its time in the run queue when it writes to its log. With four busy loops on a lone job's only core, all 24 bursts
were over the bound, and the logged absence of one worker covered the excess of 17.

At first only absences during the burst counted. A test found a late burst with none: its sender had been absent at the barrier,
began to compute late, and so handed over late. For such a burst the whole iteration now counts.

## Untested

Promises 1 to 3 could be `untested` with only counts beside them. A verdict now has a reason of its own, and a debug build asserts that an untested one has it.
