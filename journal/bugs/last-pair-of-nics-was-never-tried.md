# The last pair of NICs was never tried

## Found by

The fixer of NICs, in the simulator.

## How it showed

Two hosts with 16 NICs on one subnet each lost all but one. In three of four cases the stream never went on.

## Cause

A plan held 96 of the 256 pairs, and always the same ones.

## Fix

Each round of a search, or of Hellos, takes the next of the spares. A search also tries a sixth of the rails at a time, and not four.

## Cost

Up to 16 small probes every 100 ms for a silent peer. Finding one pair among 256 takes up to 2 s.

## Test

`TwoHosts.WithSixteenNicsFindTheOnlyPairThatWorks`.

## Tried and failed

Nothing.
