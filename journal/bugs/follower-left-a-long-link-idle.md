# A follower left a long link idle

## Found by

The tester of timing.

## How it showed

Equal jobs on a round trip of a few milliseconds were slower than under `fair` (`sharing/equal-jobs-never-take-turns-on-a-long-link`).
Two jobs on a round trip of 6 ms ran at up to 1.25, against 1.06 alone.

## Cause

A burst that begins behind another's last packets yields down to about 3% of the link. Once the queue was empty, it sped up by a
count of round trips, and took twelve of them to fill the link. At 6 ms that is most of a burst. It then ended late, so the next job
met it and did the same.

## Fix

After the queue has been empty for 2 ms, the flow speeds up by the time that has passed, up to a doubling in each round trip. This
applies under `fair` too.

In 40 random sets of 2 to 6 equal jobs on round trips of 1 to 6 ms, which were not used to choose the constant, the mean slowdown is
1.04, against 1.16 under `fair`. One set is over 2% slower than under `fair`. Its bursts last five round trips.

## Cost

On one seed of ten shipped scenarios, with the other changes for long round trips, mixed-cluster is 0.4% slower and mice-and-elephants 0.2%.
The rest move by under 0.1%.

## Test

`Sharing.EqualJobsKeepTheirTurnsOnALongRoundTrip`.

## Tried and failed

| Attempt | Result |
| --- | --- |
| Speed up twice as soon, and up to three times in a round trip | Waiting flows overshot together: 1.065 against 1.058. |
| Follow the weight behind an empty queue too | No gain. |
| Flatter weights for bursts of few round trips | No gain. |
| A least weight for such bursts | 1.050 against 1.039. |
