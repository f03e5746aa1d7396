# The guard

## The problem

A flow that yields to delay starves beside CUBIC. A guard that only watches its own share latches: in a crowd of Taketurns flows
everybody is starved at times, one flow's claim starves the rest, and they all claim. So it needs a test that tells the two apart, and
the only test we found is to see whether the queue drains.

The guard was also the main cause of broken bounds among Taketurns flows. On 200 generated scenarios, 92 bursts were over the
equal-share bound with the first guard, and 7 with no guard. Unless stated otherwise, figures count such bursts, in the simulator.

## The first design: everybody pauses

Half the queue budget meant "pause" to every flow, so a starved flow could ask all the others to empty the queue by pushing it that
high. It is kept in `alternatives/guard-with-common-pause.patch`.

| option | outcome, in runs with a broken bound among about 600 hard ones |
| --- | --- |
| Once a competitor is found, claim at once in later bursts | Quick beside CUBIC, but one false verdict latched for ever. |
| Fixed patience | Either late beside CUBIC, or probing all the time in an overload. |
| A verdict from one sample | The kernel's CUBIC sends in bunches, so its queue is often empty for an instant. The verdict uses a mean. |
| Compete when the queue refills within 11 ms of a drain, four times in a row | It cured 1 run of 12 on a 1 ms buffer, and raised runs without TCP from 42 to 51. |
| Learn the buffer from the queue at any loss | An untuned shallow buffer went from 5.7x to 1.36x, but runs without TCP rose from 43 to 63. |
| A pause that ends with the queue still high is a verdict too | Runs beside TCP fell from 57 to 30. |

It failed in three ways. One false probe stalled every flow on the link, and a short burst cannot afford a pause. On a 1 ms buffer,
each swing of CUBIC's queue was a pause that drained, so a lone job broke its bound in 50 of 53 bursts. And flows with different
budgets or path lengths did not agree on the signal. Eight noisy jobs in overload lost over 2% of their packets on 6 seeds in 100.

## The second design: only the prober is silent

Taketurns flows need no signal. The law makes them cut their windows when the prober lifts the queue, so the queue drains when the
prober falls silent. TCP keeps its window, so its queue stands.

On the 15 worst generated scenarios the first design broke 184 bursts, by up to 9.3 times, and no guard broke 21. The pause alone,
with no probes, broke 57. The second design without the pause broke 31.

| part | why | what it gained by itself |
| --- | --- | --- |
| Starvation needs a queue that has not dipped by 5.5% for 4.5 round trips | TCP's window only grows between losses. Our queue falls whenever a burst ends. | This was the discriminator that made the rest work. It was never run without the others. |
| A sawtooth counts as starvation through its dips | A 1 ms buffer overflows every few milliseconds. | One simulated job on 1 ms: no burst over in 100 seeds. |
| A claim shrinks by the bytes lost | Several flows may claim at once. | It halved the breaks among Taketurns flows. |
| Trust is a queue's height, not a waiting time | With trust in time, flows that had waited long for their turns also waited long when TCP arrived. | TCP arriving late: 199 to 55. |
| The buffer is learned only from an overflow that the flow's own claim caused | A stray loss on a busy host says nothing. | Untuned on a shallow buffer: from a limit of 1.5% of bursts to 1 in 5,453. |
| No trust from a burst that met a sawtooth, and a full buffer does not lengthen the wait | On 16 ms, one of four flows could take TCP's queue for its neighbours' and never probe. | Four jobs on 16 ms, 30 seeds: the worst job went from 2.5x to 1.4x, and 93 bursts over to 59. |
| A window that triples during a probe confirms TCP at once | Only slow start does that, and two more probes at 16 ms cost a first burst its bound. | One job beside Reno on 16 ms: 56 to 39 of 1,520, with the next row in place. |
| A claim that a loss cut grows back into the room that is free | TCP's own overshoot cut a claim from 13 ms to 3, and it then grew by only 4% of the time. | The same case: 73 to 56. |

The last row was measured with a fixed growth of a quarter. Growth into the free room gave 44 of 1,270 against 31, but four jobs
completed 8% more bursts, since they no longer regrew into a full buffer. It was kept for that.

A probe could also find a queue "held" that was not even high. Taketurns flows on a short path recover within a millisecond of the drain,
and the prober's sparse probes missed the dip. When a link's rate was halved under four jobs, 10 seeds in 12 then latched, at 2.02 to 2.21
against 1.92. A first verdict now needs a high queue, which left 1 in 12. A threshold of 1.5 times that left none, but needs a constant.

### One job beside kernel CUBIC on a 1 ms buffer

CUBIC's sawtooth there takes 100 to 200 ms to show. The flow then competes well, but has claimed under 81% of the burst's bytes, so it
forgets the competitor and starts afresh. Remembering it cures that, and makes four jobs without TCP latch on the same buffer.
These are real processes on the kernel fabric, in runs of 5 s.

| after a burst that met a sawtooth, the flow remembers its competitor | bursts over the bound beside CUBIC | four jobs without TCP | 54 hard generated scenarios |
| --- | --- | --- | --- |
| **if it claimed over 81%** | 1 of 15 to 10 of 10 | 1.02 to 1.05 | 17 |
| if it claimed over 60% | 1 of 15 to 10 of 10 | 1.02 to 1.08 | not run |
| if it claimed over 19% | the first only | 1.20 to 1.63 | 57 |
| if it waited for over its solo time first (`alternatives/remember-late-claims.patch`) | the first only | 1.11 to 1.41 | 56 |

The first was kept. A shallow buffer without TCP is the common case, and the job beside CUBIC still gets about a fifth of the link.

### What lost

| option | outcome |
| --- | --- |
| Always compete, with no probe | No break beside TCP, and 1,084 without it. The latch ruins short bursts. |
| Cut the bid for good at each overflow, or use one wall for all path lengths | 185 and 346 on the 15 scenarios. |
| A gentle push; pausing on an abrupt rise; dips that allow for jitter | None was better than the plain forms. |
| Detect a sawtooth from raw peaks | Real jobs on a 1 ms buffer stopped taking turns: 1.38 against 1.06. The simulator did not show it. |
| Never grow patient after a sawtooth, at any depth | Better beside TCP on 16 ms, but 10 became 35 on 54 hard generated scenarios. |
| A floor under the claim in place of growing back | 58 of 1,520 against 56, with more loss. |
| Aim at 60% of the flow's rate, not 65% | Four jobs beside Reno on 4 ms: 17 of 3,867, against none. |
| Twice as long between the first probes | 16 became 41 on the hard generated scenarios. |

## The policer

A policer drops without queueing, so the price says nothing. The first rule set a limit at 80% of what came through one span of 128
packets. A span could measure the policer's bucket instead of its rate, and CUBIC kept half its share in about half the runs.

The flow now sends above the rate for five spans and takes their median. Flows that flood together descend together, by a power of
0.65, since steeper cuts left them unequal. Loss below the rate shows a second sender. The flow then holds a fixed part of the rate
for 600 ms, because TCP shows nothing while it waits out its timeouts.

| that part | kernel CUBIC's Mbit/s of 200, on a busy machine | simulated job beside CUBIC |
| --- | --- | --- |
| 65% | 48 to 60 | within the bound |
| 57.5% | 41 to 70 | within the bound |
| **50%** | 30 to 93, and at least 62 in 8 runs of 10 | at worst 1.28x |

The independent check found that random loss could start this too. The kernel loses a whole batch at once, so at 3% to 5% two spans
in a row can pass 7%. A lone flow then fell to an eighth of its rate. A policer drops all of the 25% excess that a measurement sends,
and a cable does not, so a measurement whose spans mostly lose under 13% now sets no limit. At 25% random loss the flow is still
taken to be policed, and moves half of what release 0.1 did.

With a round trip of 10 ms, 25% loss holds a flow at the limit's floor, a thirtieth of release 0.1's rate.

Random loss also met jitter. A long path's jitter passed for a queue, so each loss counted as an overflow, and the cuts piled up over 75
round trips. One flow at 10 ms with 1% loss and 200 µs of jitter a hop ran at a slowdown of 4.8 to 5.6, and at 1.7 to 2.4 with no cuts.
A queue under an eighth of the minimum round trip no longer explains a loss, which gives 2.5 to 3.2. A sixteenth gained nothing.

## What is left

These variants were compared on seeds 1 to 100 of `tests/sim/promises`, so those seeds flatter the result. [The results](earlier-results.md#misses)
give the rates on fresh ones. Rare breaks come and go with any change to the law, also in cases that the tests list as holding.

- **A first burst on a deep buffer.** The wait, the push and the drain take about six round trips. At 16 ms that is most of the slack
  of a 60 ms burst, and TCP's slow start can then overflow the buffer for another 100 ms.
- **TCP that arrives among jobs that have learned to trust a high queue.** Their next bursts can take three to five times their share.
- **Several competing flows on a 1 ms buffer** can keep it full between them, and lose many packets.
- **Several jobs behind one policer** have no queue to share, so their shares are a matter of chance: up to 3x.

A signal that is not the queue, such as a bit that a switch sets or a fabric-wide setting that says "no TCP here", would remove the
guard's false verdicts. Both were outside the brief.
