# An excluded rank spread its error

## Found by

The tester of the core.

## How it showed

A rank that stayed a member got `excluded`, because the excluded rank had been waiting for a message (`membership/excluded-ranks-receive-gives-the-others-its-error`).

## Cause

A failed receive fails the group with its error, and did so even if that error had only stopped this rank.

## Fix

A rank that has stopped spreads no error.

## Cost

None is known.

## Test

`Shrink.AnExcludedRankKeepsItsErrorToItself`.
