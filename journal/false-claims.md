# A second search of the law

All figures are simulated. The families are those of [hard_families.py](alternatives/hard_families.py) and of the scorecard, and [a patch](alternatives/law-switches.patch) has the switches and the scripts.
Each seed was played with a random half of the switches and with the other half, on 200 to 800 seeds. Late bursts then have an error of 4% to 10%.

## The law against release 0.4

This is the law before this search. A cell gives the bursts over the bound, on 64 seeds from 3001.

| Family | 0.4 | Since |
| --- | --- | --- |
| overload | 647 | 208 |
| chain | 960 | 745 |
| longmix, longvs, longlate | 329, 314, 44 | 69, 74, 25 |
| tcp | 60 | 72 |
| fastmix | 283 | 340 |
| `long-trip`, `busy-hosts`, `tcp-1ms` | 186, 9, 12 | 192, 14, 21 |
| `bench/clusters 3001-3014` | 71 | 84 |

No rise among the families is twice its error, and switching off each of the later rules removed none. No row of the scorecard is 2% slower, on 16 seeds.

## What was kept

| Change, by itself | Gain | Cost |
| --- | --- | --- |
| [Signs of TCP count less in a flood](bugs/floods-were-taken-for-tcp.md) | `relaunch` loses 6.2% for 9.2%. | 6% more late in `tcp` |
| Overflows count less on a long path | `long-trip` loses 45% less. | `fast-nics-beside-tcp` is 1% to 3% slower. |

All of this search's changes together gave these figures, on fresh seeds from 4001. A cell gives the late bursts and the loss.

| Family | Before | After |
| --- | --- | --- |
| overload | 255, 0.5% | 261, 0.6% |
| relaunch | 4, 13.2% | 5, 9.2% |
| chain | 1,438, 4.9% | 1,422, 4.4% |
| tcp | 138, 7.5% | 151, 7.5% |
| longmix | 47, 0.2% | 62, 0.2% |
| fastmix | 449, 1.8% | 463, 1.8% |
| `long-trip` | 1.3%, 4.4% | 0.5%, 0.5% |
| `overloaded` | 2, 0.7% | 11, 0.6% |
| `policer` | 0.4%, 10.7% | 0.6%, 11.4% |

The rise in `overloaded` did not repeat clearly. On two further sets of 128 seeds, from 9400 and 9600, 0.13% and 0.16% of the bursts were late before, and 0.12% and 0.21% after.

The whole cluster (`bench/scale mission --duration 7s`) then ran at 1.129 against 1.660 under `fair`, and at 1.10 against 1.65 from the 12th iteration. No burst was late.
Each run took 6 to 8 core-hours. Only the rule on probing ports behind a policer changed after these runs.

## What failed

| Attempt | Gain | Cost |
| --- | --- | --- |
| The first of those for stated NIC rates too | `relaunch` loses 4.8% for 11.6%. | 407 late for 179 in `fast-nics-beside-tcp` |
| That, but only just after a loss | `relaunch` loses 8.6% for 10.9%. | 53 late for 36 there |
| A flood that counts as having met a crowd | `chain` loses 29% less. | Over twice as many late there |
| A job that sends for over 75% of its time falls back to a weight of 1.5 or 1.6 | Up to 1.2% faster | 10% more late in `chain`, and 12% to 67% in `greedy`. `long-bursts-beside-a-ring` is 3% slower. |
| The same as a floor only | None that is clear | 38% more late in `greedy` |
| A floor of 0.9 in a first burst | A fifth fewer late in `overload`, but none fewer on fresh seeds | 8% more late in `tcp` |
| Probes of the empty path at random times | `relaunch` loses 15% to 27% less. | 11% to 19% more late in `overload`, `chain` and `long-trip` |
| Drains that allow for the loss | `relaunch` loses 19% less. | 8% to 14% more late beside TCP |
| A deep fall counts as a crowd's | `chain` loses 31% less. | 13% to 48% more late beside TCP |
| Trust from the start | `relaunch` and `chain` lose 20% less. | 8% to 24% more late beside TCP |
| Drains that round their windows down, or pace them | None | Up to 1.7% slower |

## Leads

- Flows that start together send their large probes together, and can take 3.8 ms for an empty round trip of 0.4. They then see 6 ms of a queue of 10. Why spreading the probes makes more bursts late was not traced.
- With no claims at all, `chain` keeps under half of its late bursts, and `overload` two thirds. Those that were traced came from flows that take their small share for their rate alone.
- Longer routes and unequal bids were not tried.
