# Keeping the bound among Taketurns' own jobs

The floor's faults are fixed, and each has a page in [bugs](bugs). The guard's false verdicts are not. This page records
the attempts on them. Figures count simulated bursts over the bound.

| Cases | Release 1d80f44 | With the fixes | The best trial guard |
| --- | --- | --- | --- |
| 24 loaded chains, of 6,000 | 21 | about 5, and 1 to 23 on samples of 20 others | 1 |
| 80 sets of unlike jobs on one slow link, of 12,000 | 398 | 393 | 22 |
| The 17 scenarios of the timing reproducers | 354 | 202 | not run |
| 96 runs of the tests beside CUBIC and Reno | 10 | about 12 | 5 |
| 48 runs of the tests beside paced Reno | 9 | about 9 | **23**, of which 12 on 4 ms |
| 40 random sets beside TCP, half of them untuned, of 1,700 | 78 | about 87 | 43 |
| 40 incasts from 100 workers | 0 | 0 | **5**, before the tail probe's fix |
| The worst loss among eight jobs, on 10 seeds | 0.1% | 0.1% | 0.0% |

Figures with "about" come from a build just before the last changes. The fixes were measured together, and each on its own
scenario, but not each alone on the random cases. Counts vary by up to half between like builds.

## What is known

- **With no guard at all and equal bids, the sets have 5 misses.** The guard is nearly the whole of what is left.
- **A crowd is almost a fixed window.** A flow's window falls only as the queue to the power -0.35, so a lone probe cannot tell
  the two apart. Only a queue that empties proves that there is no other traffic.
- **Equal bids need a low common level.** Counting every NIC as at least 4 Gbit/s gave 71 misses with no guard, since the
  queues grew long and `max_crowd` made bids unequal again. Without the host's power in the noise's scale, and with a
  `max_crowd` of 30, it gave 5. With today's guard that change does not help the sets, and is no better beside TCP.
- A claim that is sized for a rate above the link's causes the worst misses, and one that is sized below it starves beside TCP.

## The trial guard

[It](alternatives/guard-that-claims-by-result.patch) claims when a burst is behind, and only briefly. Its constants came from
a search on other seeds than those above, but its design was changed while watching them. Three parts together keep eight jobs
calm. Without any one of them, the worst loss in an earlier form was about 20%, against 0.6%:

- A flow does not begin a first claim while the queue is rising, since that is probably another's claim.
- When a high queue falls, flows keep their pace until it is empty. So a crowd's queue empties whenever a burst ends.
- A flow trusts a queue that it has seen empty by itself.

A queue that rises over three times as fast as the clock shows several claims at once. Flows then drain together, and
only they accept a drain that is merely deep.

It is not merged, since it fails the limits beside paced Reno. It also made a latecomer's share under `fair` less equal, has about
80 constants, and has not run on real processes.

## What failed

| Attempt | Outcome |
| --- | --- |
| Today's guard, but only above 4 or 6 levels | 104 and 95 on the sets, but 203 and 254 on the random sets beside TCP. |
| No guard, and a floor that rises by up to 3 or 6 times with lateness | 26 and 63 on the sets, and still starved beside TCP. |
| A claim of a rate, which each flow cuts at a flood and learns | 311 on the sets. The flows learn different rates. |
| The link's rate from how fast a claim lifts the queue | No better than the measured rate, and worse for four jobs beside TCP. |
| Any drain to a tenth or a fifth of the peak counts as empty | Calm crowds, but 50 to 86 beside paced Reno, which a claim crushes. |
| Searches over 60 to 80 constants, of 5,000 to 12,000 trials | Most constants only wandered. Reading traces gained more. |
| Loss that stays at half the rate is a cable's, and only loss beyond it counts | It cured 25% random loss, and was undone. A neighbour that floods a policer looks the same, and one job then took 68 times its share. The figures above include it. |
| A policer's limit of at least 45% of the best sustained rate | 77 against 68 on 16 sets behind a policer. |

## What to try next

1. Start from the trial. Its trust may reach half of the buffer, which is probably what fails on 4 ms. Try a quarter, and no trust
   for a second after the buffer has been full.
2. Remove its constants that do nothing, one at a time, and run it on real processes. It should also help beside a fixed window,
   where earlier forms had 7 to 35 misses against 36.
3. TCP that pauses empties the queue, and so earns trust that it should not have. That is the trial's worst case, at 9.5 times.
4. A flow on `fair` has no allowance for a long path, which probably causes the misses of guests on chains.
5. The rates of misses beside TCP are close to the tests' limits: about 0.3% against 0.4% on 4 ms, and 3% against 4% for one job
   beside Reno on 16 ms. Most are first bursts.
