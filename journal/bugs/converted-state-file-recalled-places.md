# A converted state file recalled forgotten places

## Found by

A tester, by reading. A unit test confirmed it, and it was not shown on separate processes.

## How it showed

After a long stream had changed from the CRC to the fingerprint, loading its file brought back places that it had dropped as another run's. Such places can vouch for
bytes that were never delivered.

## Cause

The ring then shrinks from 192 pages to 128. The pages beyond it are never written again, so they stayed the oldest, and
[no copy counted as from an earlier lap](state-file-repeated-and-recalled-places.md).

## Fix

Only the pages of the latest save's ring say where the lap begins. Older copies are ignored on every page.

## Cost

None.

## Test

`CursorFileTest.RecallsNoForgottenPlaceAfterAConversion`, which failed before.

## Tried and failed

Nothing.
