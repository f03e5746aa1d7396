# One law for every path

**The problem.** Release 0.5's law had a rule and a constant for each case, in 5,434 lines. [Between real machines](law-between-machines.md) it starved jobs, and it took no turns beyond 2 ms of round trip.
A prototype of 541 lines did better there. It measures its own share from one-way delays, paces toward a queue on one fixed curve, and raises that curve with the path's noise.
This page records what it took to make a product of it. [The landing](landing-the-law.md) tells the rest.
The sections up to [small bursts](#small-bursts) describe its first form, which failed 54 tests. [The loop](the-loop.md) has the causes that traces then showed.

Figures are simulated unless they say otherwise, on seeds 1 to 5, which were used in tuning. A cell gives the slowdown, and the bursts over the bound. Differences of under 0.03 mean little.

## The parts

A `TurnPolicy` for each endpoint turns progress into a weight. A `RateLaw` for each flow takes one event for each ack, and turns that weight and the queue into a rate.
`PathNoise`, `LossGauge` and `Contest` tell it what the queue and the losses mean. A sample now takes one lock of the endpoint's bursts, where it took three.

## Faults of the prototype that no slowdown showed

The tests of the protocol and of the promises had never been run on it. Each of these was found in a trace of one failing case.

| Fault | Effect | Cure |
| --- | --- | --- |
| The mean price faded with each sample, and a slow flow has one sample in many round trips. | After a crowd's first overflow, a flow aimed below zero for 200 ms behind an empty queue. | It fades in real time. The worst burst of a crowd of 192 flows went from 5.2 equal shares to 2.0, and jobs that start behind a queue from about 20 late bursts to 1. |
| Samples of one blast stood for the time between their sendings, so the filter ignored the queue that they built. | Split flows took twice their share. | They stand for the time between their departures, if that is more. Late bursts over 30 cases fell from 0.31% to 0.21%. |
| A flow predicted the queue as if all flows changed their pace as it did, with a gain of 1. | Two flows swung against each other behind a steady queue, and weights of 4 to 1 got 1.55 to 1. | A gain of 0.6 gives 3.2 to 1. Longer smoothing did the same, but made crowds late. Only a unit test on a fluid link showed this. |
| A small burst opened blind at a rate that then counted as its share. | One flow believed in 39 Gbit/s on a link of 50 Mbit/s, and never left that state. 30% was lost. | The blind rate ends at the first sample, and its allowance grows only when a burst has tried it. 1.7% was lost. |
| The peak was timed by the filtered queue, and counted bytes one ack late. | It read up to 1.45 times the link's rate. | True arrivals, after the ack's bytes. Late bursts over 18 cases fell from 0.28% to 0.14%. |
| An outage's losses counted, and a peak was measured across it. | After a cut, a flow stayed at 0.3 Mbit/s for a second, or for good. | A silence restarts the flow, and its losses do not count. |
| No flow ever counted as uncontended, so none sent ahead. | Four jobs on busy hosts ran at 1.165. | 1.038. But a ring's step then went unpaced, and a lone call on real sockets took 148 ms in place of 129, until that shortcut was deleted. |

## The weight and its floor

The prototype's overdue bursts gained weight without a real limit, up to 90. A late long burst then starved short ones and `fair` traffic. In [a fluid model](alternatives/fluid/floor_shapes.cpp) of 600 random links, 72 had a late burst, one at 21 equal shares.

| Shape | Fluid: links with a late burst | In packets |
| --- | --- | --- |
| The prototype's, with a budget | 72 | 1.4% late on the hard cases |
| The same family, searched | 16 to 18 | Not played |
| A turn weight plus a floor that is linear in the time lost, and saturates | 9 to 14 | 0.8% to 1.1%, mostly first bursts and chains |
| The larger of the two, with a cubic floor | | 1.8% to 2.6% |
| A floor whose slope along the burst grows with the time lost, for crowds | | No gain. A search took that slope below zero. |
| **The sum, with a quadratic floor that only a job's slowest flows get** | | **0.15%** |

The last came from 2,300 pairs of simulations, each on a new seed, with 19 constants perturbed at once. Its random walk is about as large as most of its moves, so only three findings are firm:
the floor must vanish for a flow that is ahead of its job, it should fall a little along the burst, and the turn weight must stand well above it.

**A wrong guess.** The linear floor first seemed to cost `vm-caps` its turns, from 1.02 to 1.28. That was another change in the same build: the swing that counts as quiet had been scaled with the link, to keep a slow link's own packets out of the noise. It is fixed again.

**The rate alone.** A job that is born beside others measures only its share, so it takes its burst for a long one, and its floor never comes.

| Option | Result |
| --- | --- |
| The stated rate, in the first burst | Each long first burst beside a restless job was late, at 1.5 to 1.9. |
| Trains of packets | Not built. Where the NIC is no faster than the link, other packets get into a train and halve its reading. |
| Four times the best rate, until a greater weight has bought no more | It cured those, but wide jobs never see such a plateau. `wide-rings` ran at 1.29, against 1.06 without it. |
| **Four times the best rate, in the first burst** | Both are right. |

**Nothing that a starved flow measures enters the price.** Above 1 Gbit/s the prototype scaled its noisy level by the flow's own peak. With a fixed reference, `cloud-25g` went from 1.058 to 1.132, and a noisy 10 Gbit/s from 1.048 to 1.088. With 11 noises in place of 7.5 they are at 1.078 and 1.048.

## Policers and cables

The prototype lost 17% to 23% behind a policer, and a cable that loses 25% slowed a lone job 58 times. The cells are for two jobs that never pause, a short job beside a long one, and the scorecard's row.

| Design | Two restless jobs | A second job | `policer` |
| --- | --- | --- | --- |
| Release 0.5 | 0.7% late, 3.6% lost | 3% late | 1.29, none late, 7% lost |
| The prototype: loss slows growth | 2%, 17% | 6% | 1.20, none, 23% |
| A limit, cut for each lossy span | One starved | 17% | One starved |
| A limit, cut in proportion to the loss | One starved | 20% | One starved |
| Loss as a price, the same for all weights | 0.2%, 3.8% | 9% | 1.24, 1% late, 15% |
| **Loss as a price, through the weight** | None, 10% | 6% | 1.24, one burst late, 13% |

- A limit starved a flow in two ways. A slow flow's spans last longer, so it met every one of its neighbour's overshoots, and took them for a cable. And the waits that spare a very slow policer from probes also held back the victim of a fast one. They now apply only below 4,000 packets a second.
- A sender whose NIC has exactly the policer's rate takes every token and loses under 1%. A newcomer gets in only by losing heavily, so its weight must let it.
- Light loss behind short queues is a cable's, and does not cut the weight. That took a job with 2% of loss from 23 late bursts in 102 to none. Heavy loss needs a test, after which the lone job runs at 1.44, against release 0.5's 1.47.

## What was deleted, and what could not be

| Part | Without it | Kept |
| --- | --- | --- |
| The offset of the queue by the noise, and the round trip in its filter | The same slowdown, 1.070 against 1.069, with a third of the loss on long paths | No |
| Lowering the noise at each loss | The same | No |
| The least recent delay | `vm-caps` 1.022 to 1.063 | Yes |
| Two round trips in the swing, in place of one | A lone noisy job 1.05 to 1.11 | Yes |
| Opening at half the rate only after a collision | No gain for FSDP, and less for rings | Not added |
| Progress reports to a hub from rings | `rack-ecmp` loses 0.05 to their bytes. Senders that receive nothing need them. | Only for those |

## Small bursts

A burst that ends before any loop can act goes at once. Twice that flooded a link. A peak counted as measured only after 16 round trips, so bursts of 14 stayed blind for ever. And the blind rate applied to all that was queued behind the first small message.
Now a peak counts once it has met a queue, the window holds only the small burst, and that is at most two round trips of the peak. A lone job of mixed sizes went from 31 equal shares at worst to 1.3, with no loss.
A first window of 5 packets in place of 8 halved the loss of an incast of 100 senders.
