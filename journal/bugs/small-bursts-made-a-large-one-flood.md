# Many small bursts made a large one flood

## Found by

A tester of [the cure for stale limits](../wearing-off.md), which had caused it.

## How it showed

A lone job that sent 1 MB after each 400 bursts of 2 kB resent 90% of it.

## Cause

Small bursts meet no queue. Once the memory of the large size had faded, they made the flow doubt its peak, and the next large burst went at once.

## Fix

That size no longer fades, and only a burst of half of it casts doubt on the peak.

## Test

`TinyBursts.*` and `sharing/many-small-bursts-make-a-large-one-flood`.
