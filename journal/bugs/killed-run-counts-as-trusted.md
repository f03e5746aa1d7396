# The audit trusted the machine of a run that was killed

## Found by

The tester of the operator's tools: `lab/killed-run-on-a-busy-machine-is-trusted` and `listed-kill-hides-a-lost-host`.

## How it showed

A run that was killed on a busy machine had its late bursts called a broken promise 3. Played to its end, the same run is `untested`.

## Cause

A launcher measures its machine when it ends. A killed one leaves a `host.json` with no `trusted`, which was read as true.
One that rejoins measures only its last life. Its loss raised a doubt only through its workers' restart, which any listed kill explained.

## Fix

A host that never ended, or that rejoined, puts the times in doubt, like one that was too busy.

## Cost

A real miss in a run that lost a host is `untested`, with the late bursts as notes.

## Test

`TwoHosts.AKilledRunsLateBurstsAreInDoubt`, which failed before.

## Tried and failed

Nothing.
