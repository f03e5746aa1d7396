# Beside a flow that fills buffers

A sender that yields to delay starves beside CUBIC. With no guard, one job's bursts take 8 to 11 times their equal share
in the simulator. The bound is 1.5. The cure is easy: claim a part of the buffer whatever the delay. The problem is
knowing when, because a claim among our own kind starves the others, who then claim too. A flow that gets an eighth of
the link cannot tell seven of its own kind from one CUBIC.

Times are in solo times, and queues in budgets. "Reno" is the simulator's stand-in, a paced `mltcp` job that never pauses.
The designs were tried as the control law changed, so compare figures only within a paragraph or a table.

[Asking before claiming](trust.md) has since replaced the guard on this page. The roll call remains.

## A roll call

Every flow of ours falls silent when the queue has been near full for 1.6 budgets. All see the same queue, so they do it
together, with no message and no clock. If the queue empties, only our own kind was there. A claim is a window of 0.65,
so it starts a call by itself. A false claim therefore produces the evidence that ends it, and the flows that it
starved hear the same answer. Neither part reads the urgency. It ran unchanged under exponents of 1.75 and 1.13.

The answer moves one number, the flow's patience. Each of the other rules mended one failure:

| rule | without it |
| --- | --- |
| The claim is a window, not a rate. | Claims at full rate cut Reno to nothing, and the empty queue passed for our own kind. |
| The queue must stay near full before a call. | Overshoots started calls: 1.377 became 1.441 on 12 generated scenarios. At 1 budget, kernel CUBIC at 16 ms also went quiet with us in 4 first bursts of 8; at 2.5, in none. |
| A claim asks once. | Asking at each overflow meant 17 to 30 silences a burst at 1 ms, and a share of a third. |
| Only a burst's first answer adds patience. | Four jobs crush the stranger, and then hear "own kind" again and again. |
| Only a claim that was alone learns of a stranger. | Claims that are out of step convict each other. Bursts over the replay bound on hard generated scenarios went from 80 to 133. |
| A claim into a full queue starts small. | The largest gain of one search: fewer drops in a crowd, and less crushing. It costs time on a link slower than the NIC. |
| A burst that gets its turn adds patience. | A flow with several busy hops never sees an empty queue. Small meshes had 23 bursts over the replay bound, not 6. |
| A queue that halves resets the starvation. | Elephants claimed against mice, which took up to 3 times their replay time. |
| Short transfers count little and seldom answer. | Crowds of them went from 1.16 to 1.25. If they never answer, they pass for strangers, and mice reached 8.6 times. |
| A long transfer asks twice. | At 1 ms a stall of the stranger empties the queue: 28 late bursts in 48 runs, not 9. |

The idea is simple, but the result is not: there are about as many constants as the guard before it had. They come from
random searches over a few hundred settings each, on fresh seeds. The last few were moved while watching
`tests/sim/promises/neighbour_test.cpp`, whose seed is therefore not independent evidence.

## What it costs

Simulated, with the guard on and off:

| | on | off |
| --- | --- | --- |
| overload, 6 runs, half with random starts: slowdown and order swaps | 1.924, 1.0% | 1.924, 0.7% |
| the same: bursts over the replay bound | 5, the worst at 1.99 | 0 |
| one `fair` guest in four there, against 1.93 among its own kind | 2.03 | 2.03 |
| 57 hard generated scenarios: bursts over the replay and equal-share bounds | 738 and 307 | 437 and 207 |
| 30 crowds with many flows to a job: slowdown | 1.146 | about 1.11 |

- One of those scenarios, seed 180, has a burst at 16 times its replay time, against 3.9 with the guard off. Silence alone
  gave 11. Its links are asked for twice what they have, and I did not find the cause.
- Eight jobs on a 2 ms buffer swap order 13% of the time.
- A stranger that arrives beside running jobs finds them patient. In runs where it stays for 2 s, two jobs have about
  5 late bursts between them, at up to 6 times their equal share.
- Bursts of 10 ms beside Reno mostly miss the bound, at 1, 4 and 16 ms of buffer. That is the price of the rule for short
  transfers and of patience from turns.
- Reno is harder than kernel CUBIC, since it halves and paces, and so lets the queue empty. In 6 fresh seeds, one job had
  1, 0 and 3 late bursts at 1, 4 and 16 ms, and four jobs had 2, 0 and 9.

[The results](../docs/results.md) have the figures beside real CUBIC.

## What lost

**Experience** ([source](alternatives/guard_by_experience.cpp)) sorted bursts into unknown, wary and trusting by their waits
and shares. It latched overload with random starts (1.96, 13% order swaps, guests 1.3 to 1.4 times slower). Beside kernel
CUBIC one job had 28 late bursts of 60 at 16 ms, and four jobs 29 of 627. Its thresholds moved with each change of the urgency.

**A passive ledger** ([source](alternatives/guard_by_ledger.cpp)) added starved time to a suspicion, and subtracted loss and
each fall of the others' part of the queue. It was stable at both ends, and bad between them. Weighing loss heavily kept
overload at 1.924 with 1% swaps, and left 142 bursts late beside Reno. Weighing it lightly left 34, and overload then had 23% swaps and
broke the equal-share bound. Claims by some flows feed the suspicion of the rest.

**A ration of answers,** or a rest that doubles, took most of the harm from crowds that keep the queue full. But once it ran
out, claims went unanswered, and overload latched for good (1.974, 25% swaps). Whatever stops a long transfer from
answering is a way back into the latch.

**Patience from a claim's yield** fails for a lone claimer, who gets half the link from either kind of neighbour.

Holding the price still during the silence, and sizing the claim by the queue that remained, gained nothing.

## Signs that do not work

- **A full queue.** CUBIC whose NIC is as fast as the link keeps its queue at its own NIC. The shared queue holds only what
  we put there: 0.15 to 0.3 at 16 ms. Counting starvation only above 0.5 missed it, and did not spare the meshes.
- **A path that is busy between our bursts.** Idle probes beside that CUBIC read 0 to 50 us.
- **A queue that was empty lately.** A latched crowd falls into step, and leaves gaps.
- **A queue that never falls.** At 1 ms, a host's stall moves it by a third.
- **How low loss drives the claim.** It is the same for four jobs and a stranger as for a crowd of ours.
