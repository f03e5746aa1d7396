# A probe on an unused rail read past a table

## Found by

The fuzzer of packets.

## How it showed

AddressSanitizer reported a read past the end of `RailBalance`'s table.

## Cause

A session's first timing is priced even if it is a probe's. That probe's rail may never have been in use, and then has no entry.

## Fix

Such a rail counts with the least share.

## Cost

None.

## Test

`RailBalance.HasAMeanQueueForARailThatWasNeverUsed`.

## Tried and failed

Nothing.
