# Commits that came faster than the disk were forgotten at a restart

## Found by

The tester of the core.

## How it showed

A receiver committed 5,000 messages one by one, and both ends were killed. A sender that repeated its steps then failed
with `aborted` at a flush, on every try (`durable/quick-commits-are-forgotten-at-a-restart`).

## Cause

A save wrote one page, with an even sample of 144 of the places that had come since the last save.

## Fix

A save fills as many pages as it needs, in one write, or two where it passes the end of the ring. Each page has the whole
record, so a torn write leaves the old state or the new one.

## Cost

A save after over 144 places writes 8 KiB for each 144, and at most 456 KiB. It still takes one sync.

## Test

`CursorFileTest.KeepsCommitsThatComeFasterThanItSaves` and `CursorFileTest.PowerCutInASaveOfManyPages*`.

## Tried and failed

Nothing.
