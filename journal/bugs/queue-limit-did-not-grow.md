# Two workers that each sent 300 MB blocked for ever

## Found by

The tester of streams.

## How it showed

Each sent two large messages before it received (`streams/two-large-sends-each-way-deadlock`).

## Cause

The queue limit grew only while the stream waited for credit. Here all that was queued had been sent.

## Fix

It grows once the receiving application has taken nothing for a second, unless the stream is stalled or the receiver's
disk is slow.

## Cost

A sender whose receiver opens late, or whose first message takes over a second to arrive, may now hold 2 GiB.

## Test

`MutualWaits.Queue*`.

## Tried and failed

Nothing.
