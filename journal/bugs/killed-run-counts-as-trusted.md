# The audit trusted the machine of a run that was killed

## Found by

A tester of the operator's tools, as a lead.

## How it showed

A run that was killed on a busy machine had its late bursts called a broken promise 3. Played to its end, the same run is `untested`.

## Cause

A launcher measures its machine when it ends. A killed one leaves a `host.json` with no `trusted`, which was read as true.

## Fix

A host that never ended puts the times in doubt, like one that was too busy.

## Cost

A real miss in a run that lost a host for good is `untested`, with the late bursts as notes.

## Test

`TwoHosts.AKilledRunsLateBurstsAreInDoubt`.

## Tried and failed

Nothing.
