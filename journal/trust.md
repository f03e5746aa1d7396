# Asking before claiming

[The first roll call](beside-cubic.md) let a starved flow claim at once, and used the answer to move its patience
([source](alternatives/guard_by_patience.cpp)). We had measured its cost on 57 scenarios. On 800 it **doubled** the late bursts, from 1,299
to 2,601, and on loaded single links it spoiled 73 runs of 256. Logging the answers showed why: among our own kind, at least half
said "stranger". Delays add up over hops, calls get out of step, and short flows do not answer.

So the two answers are not equal evidence, and a claim must not come before the answer. Now a flow first asks, with no more than
lifts the queue to a call. A stranger is believed only in answer to the flow's own question. Everything else adds to one number, the
logarithm of its patience.

The figures are simulated. "CUBIC" is [a stand-in](alternatives/simulated-cubic.patch) that is not paced, and "Reno" is the `mltcp` policy.
The law moved meanwhile, so compare within a row.

| runs with a late burst | claim first | ask first |
| --- | --- | --- |
| 512 loaded single links of our own kind | 92 | 14 |
| 128 of overload | 21 | 7 |
| 400 beside CUBIC, over equal share | 118 | 31 |
| 200 beside Reno, over equal share | 68 | 20 |

## Each rule came from one trace

The search moved 40 to 50 constants, as in [the flatter law](flatter-shares.md#the-search). It found none of these. Each came from reading
the log of one bad run, and gained more than a round of the search.

| seen | rule | effect |
| --- | --- | --- |
| At 1 ms, CUBIC's late timers left dips that passed for the ends of bursts | Smooth the queue, but only for bursts over 20 buffer times | One job: 21 late first bursts in 100 runs, to 0. Smoothing from 11 made elephants miss real handovers, and mice were late in 7 runs of 128 |
| Everyone resumed as the queue drained, and a flow that probes seldom missed the moment. It claimed, and so was a stranger to the rest | The silence lingers for two thirds of a budget | Noisy overloads with heavy loss: 32 of 240, to 16 or fewer |
| A queue below half its former peak counted as drained, and a paced Reno falls that far | Only an empty queue counts | Four jobs at 16 ms: 57 runs of 60 late, to 2. The lingering had made the looser mark needless |
| A deer began during an elephant's call | A long transfer asks again after a faint answer | mice-and-elephants: 86 late bursts in 200 runs, to 13 |
| Bursts of two or three buffer times asked a crowd that does not answer | They count as short, and short ones rest longer | 57 overloaded clusters: 741 late bursts, to 561. It gives up 40 ms bursts at 16 ms of buffer |

The last was found only on fresh seeds. The searches had seen 127 hard scenarios and the 400 others seldom, and had traded the others for
gains beside strangers. The third was found by `Neighbour.BothSidesKeepTheirShare`, and the second by the test beside it. We mended both
on other seeds, but cases of the tests' shape were then in the search.

## What lost

[The searched family](alternatives/guard_searched_family.cpp) has most of these.

| idea | result |
| --- | --- |
| [Back off](alternatives/claim-backoff.patch) after a claim that met a crowd, as on an Ethernet | Latched runs 32 to 15 at best, and then five times as many late beside CUBIC |
| Ask twice whatever the answer, or until one leads by two | Repeated questions crush Reno, which then passes for our own kind: 32 and 15 late of 60 at 1 ms, against 11 for asking once |
| An asker takes a call that it missed for an answer | 32 to 28. Not worth its code |
| Claim without asking if others' calls left the queue high | Nothing |
| Trust from time at full rate; joining a silence on a fall; a ration of answers | Nothing |
| Less trust from an answer in a long burst | Nothing. We had blamed false answers for the late bursts at 1 ms, and it was the dips |

## What is left

A false claim can still latch: a flow that has settled its claim answers no more calls, and is a true stranger to the others. It mostly takes a
link that is asked for 140% or more, and a crowd of short bursts. Beside Reno, one job's first burst is late in about a tenth of runs at 1 and 16 ms.

A stranger whose NIC is as fast as the link keeps whatever queue we add. A small pulse sent into the silence would show that directly, where
today we infer it from a queue that fails to drain. It is not built.
