# After a cut, the plugin had no witness for up to 5 s

## Found by

The fixer of the groups' witness, by looking for the same mistake in the plugin. No release had it.

## How it showed

A firewall reset the TCP connection during a cut of 2.5 s. A peer that was killed 1.5 s after the repair showed only at the silence.

## Cause

`PeerWatch` dials every 5 s, and counted only the time in which its peer answered.

## Fix

It also dials as soon as a silence ends, as groups do.

## Cost

None.

## Test

`Faults/OneEnd.NamesAPeerThatIsKilledSoonAfterACutHasResetItsConnection`, which fails without the fix. `OutlastsCutsThatResetItsConnectionAndThenAPause`
checks that the new dials call no living peer dead.

## Tried and failed

Nothing.
