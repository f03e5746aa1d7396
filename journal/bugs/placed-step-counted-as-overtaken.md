# A step with a place counted as overtaken, and failed a right program

## Found by

The tester of the fixes to groups. [The check for shifted names](shifted-names-swapped-two-sums.md) had caused it.

## How it showed

Each of two buckets was summed within the host, and then scattered and gathered in the world by two nested callbacks. One straggler failed the job with `incompatible`
(`groups/two-buckets-with-two-steps-fail-a-right-program`). So failed 72 of the tester's 300 random right programs.

## Cause

The second bucket's first call came before the first bucket's inner callback had run, on only some ranks. But that callback has a place, so the time at which it runs means nothing.

## Fix

A callback with a place is judged by what had overtaken it when it was attached. None of 900 such programs fails now.

## Cost

None.

## Test

`CallbackNames.AgreeThoughAPlacedStepOfAChainIsOvertakenOnOneRank`.
