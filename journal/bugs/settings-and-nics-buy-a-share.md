# A host's settings or its NIC bought a larger share

## Found by

The tester of timing.

## How it showed

A job that stated its rate took twice its share beside one that stated nothing (`sharing/default-settings-take-a-neighbours-share`), and
3 to 4 times beside a faster NIC (`sharing/faster-nic-takes-a-neighbours-share`).

## Cause

A noisy host's bid followed its stated NIC rate, or 4 Gbit/s if it stated none. A stated rate stayed the flow's best rate unless its
bursts began on an idle path. That test also took a neighbour that leaves no queue for an idle path, so the loser's best rate fell to its share,
and it was never overdue.

## Fix

Noisy hosts below 1.5 Gbit/s have one common bid. A stated rate is given up when the flow stays at its best rate though its weight changes, and is
cut to four times the measured rate by drains that show only Taketurns flows.

## Cost

Queues on slow links are longer for hosts that state their rate: about 0.6 ms for each unit of weight at 200 Mbit/s, against 0.2 ms.

## Test

`Level.GivesSlowNoisyHostsOneBidWhateverTheyState`, `Peak.FindsASlowerPathThoughTheFlowNeverPauses`, and both scenarios in `Sampled`.

## Tried and failed

A common rate of 2 Gbit/s made 58 bursts late in 50 crowded sets, against 13. Giving up the stated rate whenever a flow is near its best made
flows take their share for the link. So did the present rule under `fair`, where it is therefore off.
