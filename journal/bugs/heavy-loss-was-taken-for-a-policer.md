# Heavy random loss was taken for a policer's, and jobs behind a policer starved each other

## Found by

The tester of timing.

## How it showed

With 25% loss every burst took about 3 times what the link could deliver
(`sharing/heavy-random-loss-is-taken-for-a-policer`), and bursts stayed slow for 2 s after a repair. One of two jobs
behind a policer took up to 18 times its share (`sharing/second-job-behind-a-policer-starves`).

## Cause

The flow never checked whether slowing down cured the loss. It took its share of the moment for the policer's rate,
halved that at each loss that a neighbour caused, and stopped probing, so the loser stayed the loser. The peak rate
counted only delivered bytes, so above 26% loss it shrank in every burst.

## Fix

The mechanism is replaced. `PolicerLimit` slows down for a few spans after heavy loss. If the loss stays it is a
cable's, the limit goes, and the peak rate counts the lost bytes. `PolicerShare` shares a real policer: flows cut
together, slower ones grow faster, and one far below its top rate puts up with loss. It halves its rate for TCP only
after a push has shown that the top rate is not just its share.

Simulated bursts over the bound, on seeds that were not used for the design: a lone job with 10% to 40% loss, 54 of 167
before and 13 of 222 now; 60 pairs of jobs behind a policer, 220 of 2,383 and 102 of 2,503; 40 sets of three to six, 200
of 1,904 and 136 of 1,925; after a repair, 21 of 148 and none. So the rest is **still open**.

## Cost

A flow behind a policer floods it for 20 ms every 4 s. Crowds lose 15% of their packets there, against 9%. On a bad
cable a flow slows down for about three round trips every 2 s.

## Test

`Policed.DoesNotSlowDownForHeavyLossThatSlowingDoesNotCure`, and the three scenarios in `Sampled` and `SharedPolicer`,
whose limits fell from 100%, 22%, 35% and 25% to 15%, 0, 10% and 8%.

## Tried and failed

A rate priced by loss, as the law prices by delay: a token bucket drops up to seven times more of a slow flow's packets
than of a fast one's, so the loser went to a twentieth. Without the halving, pairs had half as many misses, but kernel
CUBIC got 0 to 17 of 200 Mbit/s. Halving without a push locked a flow at half of its own share. Dropping the limit every
2 s, in place of a push, let a flow whose NIC equals the policer's rate starve its neighbour.

Most of what is left is a flow whose first measurement was unlucky, with bursts of a few hundred packets.
