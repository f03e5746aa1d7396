# A job's last barrier hung after one lost packet

## Found by

The tester of the groups' fixes. No release had it.

## How it showed

One rank waited for its whole timeout after the others had finished and gone.

## Cause

A barrier sends its tokens before its signatures have arrived, but ended only once they had. A rank could succeed and leave
with its signature undelivered.

## Fix

Passing the closing barrier is enough, since a rank that has made another call sends no token unverified. A late signature is
dropped.

## Cost

None.

## Test

`Success.OfABarrierNeedsNoRankThatHasPassedIt` in tests/sim/groups/delivery_test.cpp.

## Tried and failed

Nothing.
