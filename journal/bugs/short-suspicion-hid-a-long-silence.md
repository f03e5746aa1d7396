# A suspicion of no length hid a long silence

## Found by

The tester of the fixes to groups.

## How it showed

A host was cut off during a collective. The others failed after 67 s, with a `silence` of 60 s. Release 0.4 was on time.

## Cause

Ranks now [probe those whose tokens they lack](deaths-in-a-barrier-took-two-silences.md). One that had never reached the peer suspected it first, with no length, and its neighbours then kept theirs to themselves.

## Fix

A measured silence replaces a suspicion that has no length.

## Cost

None is known.

## Test

`CutOffRanks.AreGivenUpAfterOneSilence*`, and `membership/cut-off-host-outlasts-the-silence`.
