# Polling through a small call

## The problem

After [calls got their new ending](ending-a-call.md), a 4 KB all-reduce of eight hosts took two or three times as long as before on a path with no delay. The direct exchanges were blamed,
but with rows of two the call sent fewer packets than the old one and was still twice as slow. Counting context switches showed why. The callers slept 33,000 to 58,000 times in 2,800 calls, where
they had slept 6,400 times. A caller polled for 0.5 ms from the start of its call. Once a call outlasted that, each later message had to wake a thread, which made the next call late too.

## Options

These are microseconds for eight ranks in namespaces on eight cores, with rows of four, as medians of three alternating runs.

| Option | Barrier | All-reduce |
| --- | --- | --- |
| The old ending | 155 | 370 |
| The new ending | 304 | 735 |
| The background thread does not ask for the core while a caller serves | 159 | 676 |
| A caller that usually waits twice in a row keeps the background thread asleep | 214 | 989 |
| **Each message of a small call on a short path renews the polling** | 182 | 312 |
| All three | 233 | 309 |
| All three, with rows and a barrier's radix of two | 179 | 278 |

In seven more runs, all three together were 13 to 19% faster than the third alone, but the ranges overlapped. So the first two are kept as [a patch](alternatives/fewer-hand-overs.patch).
On a long path the next message is far off, so nothing changes there.

## The result

These are microseconds for 3,200 bytes, from the old ending to today's, as medians of five alternating runs.

| Ranks | Barrier | All-reduce | All-to-all | Send and receive |
| --- | --- | --- | --- | --- |
| 4 hosts | 100 to 93 | 183 to 155 | 158 to 140 | 76 to 73 |
| 8 hosts | 138 to 166 | 293 to 306 | 381 to 272 | 111 to 117 |
| 4 on one host | 20 to 22 | 34 to 37 | 33 to 32 | 31 to 32 |
| 8 on one host | 38 to 43 | 62 to 68 | 63 to 62 | 51 to 59 |

Without this change and the planner's shorter rows, the same runs gave 796 for the all-reduce of eight hosts and 879 for their all-to-all. They gave 21 for the barrier of four ranks on one host,
so the 57 that had been measured for it did not recur.
