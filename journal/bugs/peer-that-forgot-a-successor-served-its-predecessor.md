# A peer that had forgotten a successor served its predecessor

## Found by

The search of all short successions.

## How it showed

In 647 of 71,232 histories a replaced end delivered, after its peer had been wiped or restored
(`durable/restored-receiver-serves-an-earlier-attempt`).

## Cause

The only record of a replacement was in the state that the peer had lost.

## Fix

Each opening can be told its own attempt and its peer's latest, and an earlier attempt is refused. [The page on fencing](../fencing-by-ages.md#what-remains) says why
nothing less will do. Without those numbers the fault remains.

## Test

`EverySuccession.*WithAttempts`, which excuses none of the 647.

## Cost

An attempt above zero waits 3.25 s at a peer with an empty state.
