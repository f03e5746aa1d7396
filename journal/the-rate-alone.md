# The rate alone

**The problem.** A burst's weight and its floor rest on its solo time, and that rests on the best rate that its endpoint has measured. A job that is born in an overload measures a fifth to a half of the link.
It takes its burst for a long one, bids a quarter as much, gets its floor late, and so never measures more. [Guesses from the stated rate](wide-jobs.md#size-and-the-rate-alone) eased that only where a rate was stated, and made good and bad bursts alternate.

Figures are simulated, on seeds that were used in tuning. `overload` has random starts, and "late" means over 1.5 times the replay time. `three` is three jobs that never pause, of which one is paused briefly.

## Why no passive measure works

A flow knows its weight, its rate and the queue, and the law ties the three together. So a link of 200 Mbit/s that it has to itself, and a half of one of 400, look the same. Only a change of its own bid tells them apart.
The flow's peak was expected to be twice the endpoint's best rate. In every starved job that was traced it was within a fifth of it.

## The design

**A sprint.** A burst that has lost time adds a weight of 25 for 12 round trips, near its end. What it measures was really delivered, so it is never too high. Sprints that find nothing become rarer.

**A doubt, by the price.** A sprint of weight `S` among others of `W` gets `S / (S + W)` of the link. The integral of a late burst's weight tells how large `W` is, so the next burst counts its lost time by up to twice its best rate in a crowd, and hardly more than once beside a single neighbour.
A stated rate only limits both.

The rows build on each other, and the first sprints were multiples of the burst's own weight.

| Option | `overload`: seeds, late bursts, mean of each seed's worst | `three`: seeds, bursts over the bound |
| --- | --- | --- |
| The guesses | 18, 35, 1.67 | 36, 13 |
| The true rate, as a limit on what can be gained | 12, 0, 1.09 | 48, 0 |
| Sprints of 3, 6 and 12 times the weight, until one finds nothing | 12; 22, 7 and 1; 1.50, 1.37 and 1.33 | 48; 2, 0 and 1 |
| A high bid in the first 30 round trips, in place of the first burst's guess | 12, 14, 1.49 | 36, 8 |
| Sprints that become rarer, and grow with the time lost | 24, 5, 1.38 | 36, 1 |
| One more in the first burst, as soon as that seems overdue | 60, 8, 1.26 | 48, 0 |
| The same, with the first guess fading over the whole burst | 60, 0, 1.18 | 48, 0 |
| That without the early sprint | 60, 7, 1.27 | 48, 0 |
| One rule for both: a sprint at any point, once enough time is lost | 48, 2, 1.23, and a chain has 4 bursts over the bound for none | 36, 0 |
| The old fading, and sprints of 10 ms with rests, for the neighbours' sake | 50, 4, 1.32 | 20, 0 |
| A sprint of a fixed weight, and a doubt of 2 after a burst that lost a solo time | 100, 3, 1.23 | 20, 0 |
| **Rests that double in place of one chance a burst, and a doubt by the price** | 60, 0, 1.15 | |

- **One vain sprint proves nothing.** A drain or a neighbour's sprint spoils about one in three, and a job that then stopped trying stayed at 0.4 of the link.
- **A sprint costs its neighbours.** In every late burst it made 4 bursts late in `unlike` for none, and 24 in `long-trip` for 13. One that went on while the rate rose made bursts of 8 ms late on 8 seeds of 20, for none. So it is short and rare.
- **So does a guess.** With the first guess lasting a whole burst, or a flat doubt of 2, a `fair` neighbour took 1.6 shares, for 1.4.
- **It needs room.** It pauses while the queue is over a quarter of the budget, so on noisy paths it seldom acts.
  It also needs a second without loss: with 1% lost on every cable, one sprint began a contest that never ended, and 2 seeds of 12 ran at 1.08 and 1.15 for 1.02. A pause of 40 round trips left one.
- **Before any rate is measured,** a burst used to take its link for 1 Gbit/s, and so had its whole floor at once on a slower one. A weight of 1 took the row `crowd` from 1.19 to 1.04, and its loss from 4.1% to 0.13%.
  That weight must grow with the wait, or a first burst on three busy trunks takes 2.7 shares, and a small one 1.8.

## What failed

| Attempt | Result |
| --- | --- |
| Sprints at random points, so that they do not meet | 7 late on 36 seeds, as without. |
| A size's weight by a third of the last burst's real time, which needs no rate | 1 late for 7, but `overload` ran at up to 2.02 for 1.94, since its jobs fell out of order. |
| A doubt only in a job's first four bursts | `overload` needs no more, and 60 random links had fewer late bursts. But three other tests failed, whose long-lasting collisions the doubt eases. |
| [A rate that leaves out bunched acks](alternatives/best-rate-without-bunched-acks.patch) | The best rate reads up to 1.3 times the link's where round trips swing. Without that, floors come later, and six marginal tests failed. |
| A floor that waits 2 to 4 ms longer, as the bound allows | Nothing for FSDP's bursts of 3 ms. |
| No sprints where 10 ms are under four round trips | A job that pauses on a long path had 5% of its bursts late, and its test allows 3%. |
| Packet trains | Not built. A shaper's bucket or a host's batching can make a train read several times too high, and too high a rate ends the turns for good. |

**A wrong guess.** Late first bursts in `crowded-pod` and `mesh-200` were put down to sprints, and then to the weight before a rate is measured. They stayed with both off. The flows of a wide ring had taken their own first queue for TCP's.

On 36 seeds that no tuning used, `overload` has a mean worst of 1.14 and at most 1.22.

**What is left.** The best rate can read too high. The first burst still guesses four times its best rate. A burst of a few round trips is over before a sprint could act, and measures only what its opening reaches.

## Short bursts, where nothing was kept

Pipelines lose 1.5 times what they do under `fair`, but sets of ten seeds give 1.05 to 1.94, and their test allows 1.5. These are means of four such sets.

| Option | Pipelines | FSDP | Why it is not in the law |
| --- | --- | --- | --- |
| The law | 1.50 | 0.91 | |
| No doubt in bursts of under 20 round trips | 1.44 | 0.92 | That is within chance, and two tests of the bound each had one late burst. |
| No round trips counted as progress | 1.31 | 0.94 | FSDP's test failed. |
| [That, and a faster opening of short bursts](alternatives/short-bursts-without-blind-trips.patch) | 1.13 | 0.92 | Four marginal tests failed, among them a chain with 1.2% late for 1%. On an earlier loop one of them did. |

The patch also lets progress count twice while a job computes, which took jobs with a bucket for each layer from 31.5 to 28.4 ms.
