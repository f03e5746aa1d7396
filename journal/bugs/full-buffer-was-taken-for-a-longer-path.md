# The last flows of a large incast were late

## Found by

`sharing/large-incast-misses-the-bound`.

## How it showed

One of six bursts from 1,000 workers took 2.4 times its share.

## Cause

A full buffer's delay is steady. If a flow had just timed a short queue on one port, it took the delay of its other ports for longer paths, and subtracted it.
It then lost packets behind what seemed no queue, and limited itself as if behind a policer. In one run, 114 flows did so.

## Fix

After a loss, a port is no longer compared with earlier timings. In that run 2 flows were then limited, and the worst burst took 1.27 times its share. Restarting only the count of steady probes left 83.
The incast still loses a quarter of its packets.

## Cost

A flow that keeps losing packets learns its paths' lengths later.

## Test

`PathSet.DoesNotTakeAnOverflowingBufferForALongerPath`, and that script.
