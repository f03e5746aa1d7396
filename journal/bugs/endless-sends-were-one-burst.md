# An endless stream of sends was one burst, always about to end

## Found by

A test of small messages between the ranks of a group, in the simulator.

## How it showed

Twenty workers each kept two sends in flight to one rank. A neighbour's burst took 8 to 14 times its equal share.

## Cause

Each send added its size to the suggested burst, so that was always nearly done, and had the greatest turn.

## Fix

Sends add to a burst only in its first half. The neighbour then takes 1.5 to 3 equal shares, which is still late. With no suggested bursts at all it takes 1.2 to 1.9, and that was not traced.

## Test

`BurstTracker.TakesAnEndlessStream*`.
