# GSO stayed on although long batches vanished

## Found by

The tester of the runtime.

## How it showed

A path lost GSO batches above 16 KB. Nothing was delivered in 20 s, while 6.6 GB were sent again.

## Cause

The probe was a batch of two datagrams, and any short batch that arrived cleared the count of lost batches.

## Fix

The probe is as long as the lost batches, and passes if any part of it arrives. Only a batch as long as a lost one clears
the count.

## Cost

A probe of GSO is up to 64 KB. The record of a run of packets has one more field.

## Test

`GsoTest.StopsIfOnlyLongBatchesVanish`.

## Tried and failed

Nothing.
