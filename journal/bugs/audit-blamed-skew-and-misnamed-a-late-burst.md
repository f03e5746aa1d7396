# The audit wanted a gain from skewed jobs, and misnamed a late burst

## Found by

The reader of the manual, which admitted four false alarms. Several hundred random scenarios in the simulator then tried each.

## How it showed, and why

| Alarm | Cause | Outcome |
| --- | --- | --- |
| Jobs on a lightly used link broke promise 4. | The best possible slowdown left out the wait for a skewed worker. | It now counts the expected lateness of the last sender, and that sender's own part of the burst. |
| A job that went on at once after a repair was "slow to recover". | Its burst was already over its bound when the outage began. | That is a real miss, so it still breaks promise 3, under its right name. |
| The same after barrier messages were lost repeatedly | The barrier uses the transport, and its delay counts against the next burst with or without an outage. | The same |
| The same on a round trip of 0.6 s | A first burst took 7.5 s with or without a cut, and a recovery gets 5 s. | Open. Any number of round trips that we could allow would be fitted to today's start, and would hide a slow recovery on every long path. |

## Cost

None. The skew's term is a lower bound, so it excuses nothing that a schedule could gain.

## Test

`Gain.IsNotDueFromJobsThatLoseTimeOnlyToTheirSkew` and `Recovery.IsNotBlamedForABurstThatWasAlreadyLate`, which failed before, and `PathDelay.OpenBug*`.
`Gain.IsNotDueFromJobsThatShareNoLink` had demanded the first alarm as its control. That now has bursts which do collide.
