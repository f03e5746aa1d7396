# Each reopening restarted the wait for a lease

## Found by

The tester of the core.

## How it showed

A sender restarted on a copied folder, and its receiver was opened for only 2 s at a time. Nothing was ever delivered again
(`durable/each-reopening-restarts-the-wait-for-a-lease`).

## Cause

The state said only that a wait was under way, and each opening made it a whole one.

## Fix

Within one boot, an opening waits only for what is left since the saved admission. That date stays while the same holder returns.

## Test

`Lease.SuccessorWaitsOnlyOnce*` and that script.

## Cost

None.
