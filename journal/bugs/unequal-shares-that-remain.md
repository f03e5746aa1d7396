# Unequal shares that remain

These are open, except that [the first is mostly mended](two-way-traffic-floods-and-swings.md).

## Ranks behind one NIC

The tester of timing found it (`sharing/ranks-behind-one-nic-miss-the-bound`). Of eight ranks that state no rate and send both ways at
the same moment, the smallest takes 2 to 2.7 times its equal-share time.

A trace shows why. The sixteen opening windows fill the buffers both ways, so the first round trips take 10 to 20 ms, against a bound of
61. The smallest rank has measured only 36 to 48 Mbit/s of 400. It therefore opens slowly, takes its burst for ten times as long
as it is, and has a low weight until most of the bound has passed. A rank that states the rate is nearly done by then.

| Attempt, one run each on three cores | The smallest rank's median, in each direction |
| --- | --- |
| None, two runs | 2.66, 0.99 and 2.59, 1.43 |
| Behind a queue, let the bid buy up to four times the peak rate's ceiling | 2.30, 2.20 |
| That, and follow the weight during drains | 2.04, 1.87 |
| Take the link for four times the measured rate in the weight | 2.79, 4.31 |
| A first window of ten packets | 2.83, 2.19 |
| Those two, and a recent rate that never decays | 1.69, 1.65 |
| No allowance for late replies | 1.53, 1.43, but 1.98 and 2.24 for the next rank |
| The rate is stated | 0.96, 1.13 |

Twice the ceiling also made the worst simulated burst on long links 3.3 times its share, against 2.2.

## Hosts that have measured over 1.5 Gbit/s

Such a noisy host bids in proportion to what it has measured, so one that has had only a share bids less
(`Level.DoesNotLowerTheBidOfANoisyHostThatHasMeasuredOnlyItsShare`). The first cannot bid less, or its queue would be hidden by noise. The
second cannot tell its share from a slower link, which a higher bid would overflow. A higher common rate only moves the limit, and
[costs crowds on slow links](settings-and-nics-buy-a-share.md).

## Lanes

Near the rate that one thread can send, a job with one lane takes less than one with eight
(`sharing/one-lane-takes-less-than-eight`). [The journal of the lanes](../lanes.md#lanes-and-a-flows-share) has the attempts.
