# A batch with an added file cannot always be run again

## Found by

The tester of the fixes to file transfers.

## How it showed

`transfer/batch-with-an-added-file-cannot-be-run-again`: the loops have moved b, and are run again over a and b. The sending loop restarts
after a. The `recv` of b then exits, and leaves the `send` of a alone.

## Cause

The end whose transfer was first finished later counts as ahead, and answers. Here that is the `send` of a.

## Fix

None. It is a known issue.

## Cost

None.

## Test

That script, which is expected to fail.

## Tried and failed

Ordering by the latest finish or opening, on paper. Both folders have finished b and then a, one end is at a, and the other at b. If the
list is a, b, the end at a has restarted, and the one at b must stay. If the list is b, a, and the end at a is being retried, it is the one
that must stay, as in `test_the_loop_that_is_ahead_waits_for_the_other`. The folders and commands are the same in both cases, so no order
serves both. If both ends answer, both cases fail. A fix needs to know which run of a loop a process belongs to.
