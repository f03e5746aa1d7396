# A large incast took itself for TCP

## Found by

The tester of the lab, in the simulator. It came with the drains.

## How it showed

With 1,000 workers sending to one, 2 of 6 bursts were late, by up to 1.84 times, and 41% of the packets were lost
(`sharing/large-incast-misses-the-bound`).

## Cause

Any window lets one packet go. One packet from each of 1,000 flows was 70% of the buffer, so no drain could empty it, and
the guards competed. The bids were also seven times too high for the buffer, and each loss cut them by only an eighth.

## Fix

A flow whose empty path holds less than a packet keeps its window in a drain by pacing. An overflow cuts the bid by the part
of the packets that was lost, from an eighth up to a half, unless there is a sign of competing traffic.

## Cost

None was seen. The first burst can still end in false claims on some seeds, and then loses as many packets as before.

## Test

`Law.PacesADrainWhoseWindowIsLessThanAPacket`, `Law.CutsItsBidByThePartThatAHeavyOverflowTook`, and the script.

## Tried and failed

Either change alone left over a third of the packets lost. Pacing every small window, and not only that of a flow which has never
had more, made 35 of 6,160 bursts late beside Reno on a 1 ms buffer, where a starved flow's window is small too.
