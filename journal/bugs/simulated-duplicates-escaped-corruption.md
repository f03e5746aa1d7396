# Simulated duplicates escaped a link's corruption

## Found by

The tester of the streams' changes.

## How it showed

On a link that corrupts every packet and duplicates some, data got through, and `sim` called promise 2 broken
(`lab/duplicates-escape-a-links-corruption`).

## Cause

The simulator copied a packet before it damaged it. The real switch damages it first, and the audit expects that.

## Fix

The simulator damages it first.

## Cost

None.

## Test

The script runs in CI, and failed before. A test of the fabric had pinned the old order, and two that pin the new one replace it
(`HollowFabric.*Duplicate`).

## Tried and failed

Nothing.
