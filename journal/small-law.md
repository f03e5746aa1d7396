# The small law

## The problem

Release 0.1's law had 164 constants, fitted one term at a time. Outside checks broke promise 3 with it under default settings: a
neighbour's checkpoint or an understated burst cost an honest job 4 times its equal-share time, and short bursts that never pause
3 times. A policer got five times the data. Nobody could say which term to change. It is kept in `alternatives/fitted-law/`.

A study had a law of 26 constants, `rate = bid / queue^steepness`, that was as fast in the simulator. It had no guard, it was late on
long paths, and it had not run on busy hosts. The target was at most 60 constants, with the guard, paths and sending ahead.

## The bound: a budget for urgency

Any weight that favours short bursts can be abused by a job whose bursts are all short. The options:

| option | outcome |
| --- | --- |
| Only cap the weight | Needed anyway, for the queue's sake. But a cap low enough for the bound also flattens the turns. |
| Terms that lift a starved burst, as 0.1 had | They act after the harm is done, and the ablation removed them at no cost. |
| **Charge weight times time against the job's period** | Chosen. It does not depend on what was declared, and a job that computes for long can afford a sharp turn. |

The budget alone left long bursts late, since they start with a low weight. A floor that rises with the time lost mended that.

## Ablations

Each part was switched off in turn on the same few hundred random cases. The figure is the rise of the tuner's cost, in thousandths.
That cost is the logarithm of the slowdown plus a penalty for bursts near a bound, summed over groups of cases.

| removed | cost | |
| --- | --- | --- |
| the budget | +62, on restless neighbours | kept |
| the ceiling on weight | +39 | kept |
| the correction for a host's rate | +73 | kept; 0.45 and 0.9 did about equally well |
| the guard | +79 beside TCP, and -23 on hard generated cases | kept |
| growth of the claim | +14 beside TCP | kept |
| a cap on age, a first burst's duty, the floor's shape, slack in the window, terms for stalls, memory of claims | within the noise | deleted |

## Tuning

`lab/tune` searches by SPSA, on generated seeds below 600 and on shortened shipped scenarios. About a third of the machines played real
processes on the kernel fabric. The reported generated scenarios are seeds 1000 to 1399. The last constants were set by hand, from
comparisons on the 20-seed tests and on real processes, so the tests' first 20 seeds are not unseen. Seeds from 101 and 201 were.

## What the simulator hid

- **Rates measured over one round trip.** Behind `tbf`, with a round trip of 20 µs and 9,000-byte packets, a flow that was told no rate
  took 1 Gbit/s for 9 to 19. Every burst looked short, every weight sat at the ceiling, and four jobs took 410 ms an iteration against
  330 alone. Only spans of 16 grains now count towards the best rate, and the same jobs take 330.
- **Queues of 40 µs cannot be held by hosts whose timers are 50 µs late.** The level has a floor that follows the timers' lateness, and so
  do the batch and the least round trip. With the round trip at 4 grains and the batch at 2, four real rings went from 1.083 to 1.043.
- **Long paths.** The tuner chose `H^1.04`. On real processes the job across three links was then late 6 times in 7 s. `H^steepness` is what
  the arithmetic says, and gave 0.6 to 1.6 late bursts.

- **The grain must fit the buffer.** With grains of 165 µs on a 4 ms buffer, 24 of 122 bursts were late beside the kernel's CUBIC, and with
  70 µs none of 134. With 16 µs on a 1 ms buffer, four jobs ran at 1.14. With 625 µs on a busy host, windows overshot and flows paused.
- **An overflow can look like a policer.** A fast NIC's first window was lost whole, before any sample showed the queue. The flow then
  crawled at 14 Mbit/s for 1.7 s. A high queue now ends a limit.
- **A sender that falls behind its declared bursts.** Counting its backlog made it one huge burst that was always at its start, with a weight
  of 0.03. Beside a busy relay, `send` crawled at 3 to 15 Mbit/s in a third of its starts. It now has the flat weight.

## Wrong guesses

- The floor on the level first followed a host's longest absence too. One pause of 100 ms then bought that host 85% of the link for
  the next 5 s. Anything that raises one host's level is a share, so the floor must be much the same on all hosts. It still is not
  quite: hosts whose timers differ get different shares below the cap of 150 µs.
- A collapse beside spinning processes, by 30 times, looked like the law's. It was the lab, which had put its workers in the idle class.
- A steep rise along the burst suits real rings (1.037 at a power of 1.8, against 1.06 at 1.3), and cost mice-and-elephants 0.012. Twenty
  other settings did not move that scenario. A stronger size term did.

## Crowds that lifted their own queues

With the guard off, 69 hard generated scenarios still had 240 late bursts, and 32 over the equal-share bound. The mean state of each late
burst's last flow showed one picture. Its weight was 15 to 60, the queue was near the whole buffer, and losses had cut its bid by up to
five times. Short bursts began at the ceiling, age took all others there, and the path's factor of up to 7.7 came on top. Once the queue
cannot rise, losses set the shares.

Each row is one change, on those scenarios and on four 7 s runs of mesh-200. Counts of this size vary by about a fifth between similar laws.

| change | hard: over equal share, late | mesh: late | |
| --- | --- | --- | --- |
| none | 32, 240 | 89 | |
| the budget covers the whole weight, and not only the urgency | 16, 197 | 68 | kept |
| `H^0.7`, and a term that lifts a flow on a long path while it starves | 37, 212 | 22 | not kept |
| the same, with half the level | 13, 60 | 13 | the level fell by a quarter |
| the same, with 20 ms added to each solo time instead | 16, 123 | 23 | kept, with 18 ms |
| a price that steepens near the buffer's size | 43, 393 | 64 | not kept: it punishes the sum of several queues |
| a ceiling on the rate that follows the best rate, not the recent one | 33, 264 | 78 | not kept |

With the final constants, 72 hard scenarios went from 48 bursts over the equal-share bound and 393 late to 17 and 206. Laws with a smaller
factor for the path had fewer than half of those, but lost three-bottlenecks.

The term for starvation was the expected cure. It needs three constants, and once the queues were shorter it gained little: 29 late on the
mesh without it, and 10 to 29 with it, at up to 0.01 of speed. `H` in place of `H^steepness` was as good on the hard scenarios, but gave
three-bottlenecks 50 late bursts in 40 noisy runs, against 2. The steep rise at a burst's very end proved idle, and is deleted.

A floor that is complete after 0.12 solo times, in place of 0.22, gave about a quarter fewer late bursts on the mesh. But waiting rings then
never fall silent, and rack-ecmp stayed near 1.07 in four seeds of ten.

The level cannot fall further. Rings on many paths need a queue to keep those busy (0.01 slower at 290 µs than at 450). And below three
packet times, the phase of a flow's timed packets moves its share under `fair` by a fifth.

Two smaller causes showed in single traces. A flow whose acks waited 8 ms behind other jobs' data grew from a window for 1 ms, though its
own way was empty. And a flow that had the link only briefly let its stated rate fade to two thirds, so the worst placed jobs bid least.

## A bid that followed the measured rate

Where noise sets the level, the bid was in proportion to the best rate measured, and the weight rose with it too. A flow that never had the
link alone measured its share, bid less and measured less. Eight unequal jobs on 2 Gbit/s with no stated rate had 20 to 26 of 240 bursts over
the equal-share bound. A flow cannot tell a slow path from a crowded one, so flows need a rate in common, and the NIC's is the only one.

All of the NIC's rate would let a faster NIC buy a share. A quarter does not, up to four times as fast. Without a limit on how far that may
be above the measured rate, a slow path overflows: with a limit of 16, a lone job on 100 Mbit/s lost up to 5% of its packets, and with 4 the
small jobs still starved. It is 10.

A virtual NIC states no rate. Taking it for 10 Gbit/s made queues too long on 400 Mbit/s, where an untuned noisy overload had 26 of 1,522
bursts over the bound. With 2 Gbit/s the unequal jobs had 42 of 1,050. With 4 neither has any. On virtual NICs that are much faster than
that, the fault remains unless `nic_rate` is set.

## Clock drift

The base of the one-way delay followed the drift only when a queue emptied, so 7 of 40 runs with long bursts at 500 ppm broke the bound. A
Kalman filter on the best sample of each 50 ms cured that, but took a growing queue for 15 ppm, which gave one of three equal flows
60% more than the others. Intersecting the bounds that each sample sets, and taking the smallest drift within them, has no such bias: 0 of 60.

## What 0.1 did better

Its queues were ten times longer, which made it indifferent to small errors in the delay. On quiet real hosts, three-bottlenecks found its
order in 8 runs of 12. Now it depends on the machine: within 7 s, 5 runs of 7 on one, and 1 or 2 in 10 on another, with the
constants before or after the changes above. The long job seems to bid too little there, since `H^2.1` gave 9 of 10 on the first machine.
That was not adopted, as a larger factor lengthens the queues of crowds. On mesh-200 it had at most 6 late bursts in 73,000, against 176 now, and 396 before the changes above. Under
`fair`, a latecomer to a link that never idles got its share, and now gets up to a quarter more: the queue dips only by one flow's window.

A floor on the level of 2% to 5% of the queue budget was tried for this. At 3% it cured the latecomer (3.03 to 3.18 solo times, against 2.43
to 3.65). But under a floor, a faster NIC buys a share. Real mixed-nics went from 1.011 to 1.045-1.11, the hard scenarios with variations
went from 44 bursts over the equal-share bound to 84, and duels hardly gained. A finer grain of 70 µs took real rack-scale from 1.08 to 1.16.

A duel cannot reach 0.25 with these weights. The leader's is about four times the newcomer's, so it would pay 0.25 even with exact shares.
The simulator gives 0.36 to 0.56, with or without the guard. Real PyTorch ranks gave 0.33 to 0.50 on one day. On another they gave 0.77 to
1.24 a quarter of the way in, and 0.83 with the earlier build, on a machine where a lone all-reduce took a fifth longer than its time on
the wire. A trace showed that the guard never left `yielding` there. The cause was not found.

## The policer

Loss above 7% with no queue, in two spans of 128 packets, sets a limit at 80% of what came through. One late sample first counted as a
queue, so on a busy machine the limit was never set, and 617 MB went out for 150. Two samples in a row are now needed, and it is 160 to 185.

CUBIC needs long spells without loss, and once it is in exponential back-off it shows nothing. None of these first rules left it half
its share reliably. [The guard's page](guard.md#the-policer) has the rule that replaced them.

| rule | CUBIC's Mbit/s of 200, in single runs | a lone job's worst burst |
| --- | --- | --- |
| limit at 80%, quick growth | 20 to 28 | 1.25 |
| 66%, slow growth | 42 to 97 | 1.73 |
| 80%, and any loss cuts it down to half | 9 to 146, and the flow itself can be left with 50 | 1.25 |
| 77% to 80%, and any loss cuts it down to 64% | 1 to 159; at least 50 in 6 runs of 10 | 1.25 to 1.38 |
