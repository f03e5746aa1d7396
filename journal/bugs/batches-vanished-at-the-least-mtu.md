# Batches vanished for ever at the least MTU

## Found by

The tester of the core.

## How it showed

With an MTU of 576, on a path that drops batches and passes single datagrams, the stream failed with `peer_silent`.

## Cause

The loss of a packet that every path must carry was ignored, for the count of lost batches too.

## Fix

At that MTU, the losses of batches count.

## Cost

None.

## Test

`GsoTest.StopsIfOnlyLongBatchesVanish` at 576, and `network/batches-vanish-at-the-least-mtu.sh`.

## Tried and failed

Nothing.
