# A flow kept what it had once measured, and outbid its neighbours for good

## Found by

The tester of sharing found the first two causes. A reading of every estimate that a flow keeps found the others.

## How it showed

A job began while a download held a queue. An equal job that began after the download then took 1.9 to 2.6 times its share, in nearly every burst.

## Cause

Shares are equal only among flows that agree on what they measure, and six estimates could never recover.

## Fix

Each lapses unless it is measured again. [The manual](../../docs/internals/control-law.md#weighted-sharing) has the rules. Figures are simulated bursts over the bound, for each change by itself.

| Estimate | Why it froze | Gain |
| --- | --- | --- |
| The path's bends | They were measured only while the path seemed long. | Four jobs that start together: 1,153 of 6,206 to 62. |
| The hosts' jitter | On a short, slow path no later sample counts. | With the first, the script's medians are 0.96 to 0.97. |
| The best rate | It never fell. | A newcomer beside a job whose link had been 20 times faster: 24 of 2,661 to none. |
| A stated NIC rate | It stayed at four times the measured one, unless the flow had the link to itself. | With the last, long bursts beside short ones on fast NICs: 154 of 5,466 to 22. |
| The buffer | The knee keeps the queue below the length that would refute it. | After a spell of loss, two jobs differed by 3% and not 9%, on one seed of 15. |
| The number of busy flows | It never fell, so after one all-to-all a slow flow followed the rules of fast ones. | Only the unit test shows it. |

The best rate falls only between bursts. A long burst that waits for its turn would otherwise take its trickle for the link's rate, and wait for ever.

These were left. The guard's `route_patience_` only doubles, but the delay floor is renewed within a minute anyway. `has_met_crowd_`, `has_overflowed()` and `has_seen_link()`
stay true once set, and no harm was traced to them. **A best rate that is too low recovers only by luck**, since a flow that takes its bursts for long ones bids little.
That causes most of what is still late in overloads: told the link's rate, and with the guard off, 17 of 3,348 bursts were late and not 67.

## Cost

None was seen. [The page on the next steps](../late-bursts.md) has the figures of all these fixes together.

## Test

`FlowGauge.*`, `Peak.Forgets*`, `LearnedBuffer.Recovers*`, `Sampled.*/jobs_that_start_behind_a_queue` and `sharing/job-that-starts-behind-a-queue-starves-others-for-good`.

## Tried and failed

- The jitter first faded once its samples' mean age passed 0.5 s. Every test passed, but the scorecard's `busy-hosts` went from 1.11 to 1.23, which is slower than `fair`.
  Very busy hosts have only a few samples that count in each second.
- Keeping a lapsed best rate as a guess left two equal jobs up to 40% apart in the logarithm of their slowdowns. The mean was 15%, against 9%.
