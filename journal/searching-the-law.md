# A search for changes that keep the bound

Overloads, relaunches and loaded chains still had late bursts, and single runs are too chaotic to compare. So about forty changes were put behind switches in a scratch copy.
Each seed was played with a random half of up to 17 switches and with the other half, and a regression gave each one's effect. That takes about a minute on seven cores.
The families are those of [hard_families.py](alternatives/hard_families.py). All figures are simulated, unless they say otherwise.

It led to the fixes of [wide rings](bugs/wide-rings-rest-on-their-floors.md), [two-way traffic](bugs/two-way-traffic-floods-and-swings.md) and [a crowd's start](bugs/overflows-of-a-start-were-taken-for-tcp.md).

## False claims

Traces showed three ways in. A crowd's drains fall out of step by chance. A flow on several busy trunks seldom sees them all empty. And a flow keeps its evidence through a pause, so it infects the next crowd.
With no guard at all, `relaunch` loses 4% to 5% and not 17%, and `chain` keeps 60% of its late bursts.

| Attempt, by itself on seeds from 1 | Lost in `relaunch` | Late in `overload` | Late in `fast-nics-beside-tcp` | Other cost |
| --- | --- | --- | --- | --- |
| None | 17.8% | 125 | 28 | |
| Evidence does not count during heavy loss | 10.5% | 54 | 85 | |
| The truce for every flow | 9.1% | 59 | 95 | |
| A new claim needs a new failed drain | 16.0% | 61 | 62 | |
| Claims shrink at lasting loss | 11.5% | 77 | 31 | A like form gave one job beside CUBIC 16 late bursts for none. |
| A knee for lifted flows | 14.8% | 95 | 12 | `tcp-on-two-trunks` had 102 for 68. |
| Patient drains for slow flows | 15.2% | 101 | 13 | Two larger screenings found no gain. |

Longer or deeper drains, an earlier join, a rhythm that outlasts short pauses, and less weight for a familiar queue gained nothing clear.

**The best lead** is a truce after two or three claims in a row have ended in heavy loss and a failed drain. It leaves one job beside TCP as it was.
On real sockets the relaunch then resent 13% and 17%, against 18% to 28% without, and 5.8% together with the knee and gentle openings. Those are single runs on a busy machine.
But `fast-nics-beside-tcp` had 65 late bursts for 48. Its jobs keep their bound only by losing 27% of their packets, which stops TCP. When they flood less, TCP's window just fills the long path,
the drains succeed, and they starve behind 2 ms of queue. Mend that first.

## Falling back to an equal share

Equal jobs that have room for turns are busy for at most two thirds of their time. So the weight was blended into the flat one as that part rose from two thirds to 0.75.
A cell gives the late bursts and the mean of the jobs' slowdowns, on seeds from 2001.

| Law | longvs | longlate | overload | long-bursts-beside-a-ring |
| --- | --- | --- | --- | --- |
| As it is | 17, 1.676 | 7, 1.605 | 87, 3.63 | 0, 1.787 |
| With the fallback | 8, 1.653 | 10, 1.585 | 57, 3.58 | 0, 1.853 |
| With no wait for the floor instead | 16, 1.672 | 7, 1.591 | 94, 3.61 | 0, 1.844 |
| `fair` | 0, 1.621 | 0, 1.540 | 75, 3.55 | 0, 1.817 |

It closes under half of the gap for long bursts, and makes the last case slower than under `fair`, so it was left out.

**The doubled floor of long bursts stays removed.** In longvs, release 0.4 had 144 late bursts, and the long and the short job ran at 1.62 and 1.70. Without the doubling there are 14 to 17, at 1.74 and 1.61.
Under `fair` there are none, at 1.55 and 1.70. The whole-run slowdown is 1.65 either way.

## Rates that are wrong

On a link of 100 Mbit/s, equal flows took their rates alone for 15 to 125. Those with low ones rest on floors of 1.2, while the others spend 2.4, since the budget does not count the floor.

| Attempt | Result |
| --- | --- |
| Counting the floor in the budget, or capping it | No clear change in late bursts |
| In a first burst, measuring lateness against what the flat weight would buy | 40% fewer were late in `overload` in one screening, and no fewer in the next. |
| Forgetting an unreached rate after 0.4 s and not 1 s | A quarter fewer were late in `chain`, but two tests of `Styles` failed. |
