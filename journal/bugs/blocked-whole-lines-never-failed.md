# A stream of whole lines never failed behind a black hole

## Found by

`BlockedData.IsNotHiddenByItsOwnShortPieces`, once a change of the probes had moved its timing.

## How it showed

A path dropped all packets of 500 bytes or more. The stream retried for good, and did not fail at its timeout.

## Cause

The MTU had fallen to 576, but whole lines gave packets of 574. Their losses did not count as tries of that size, so the time stood still after a short piece had arrived.

## Fix

A loss counts as a try if it falls short by at most a line.

## Cost

None.

## Test

That test, which failed in two of its twenty phases.
