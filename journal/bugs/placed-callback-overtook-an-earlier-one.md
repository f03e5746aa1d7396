# A callback with a place overtook an earlier one, and two sums were swapped

## Found by

The tester of the core.

## How it showed

One thread attached a callback to a receive, and then one to the group's own barrier. Each started a sum. One rank's message was late, and the sums were swapped with no error
(`groups/collectives-callback-overtakes-a-receives-and-swaps-two-sums`, and `groups/own-groups-callback-overtakes-a-subgroups-and-swaps-two-sums`). Release 0.4 does the same.

## Cause

A call counted as in order if its callback had a place, or had overtaken no other, and any two such calls agreed. But those are two different orders.
The barrier's callback was in the first on one rank, and met the receive's, which was in the second on the other.

Reading showed a second way, in which the callbacks do run in order. The place is kept when its callback is attached, so the earlier callback's sum comes behind it on a rank where the message comes after that.

## Fix

A signature has a bit for each order, and two calls need one in common, or else the same name. The group counts the calls of callbacks that have no place. If one has come since a place was kept,
that place's calls have overtaken it.

## Cost

None that was measured, and the signature is as large as before. A program now fails if a callback with a place overtakes another on one rank, and its call is meant to meet that of a different callback without a place.

## Test

`PlacedCallbackAndAnEarlierOne.AreToldApart`, for both ways. `CallbackNames.DoNotMatterIfTheLastOfAReceiveAndACollective*` is a right program that a simpler rule would refuse.

## Tried and failed

Dropped on paper: always comparing names where only one callback has a place, or judging that one by what was unfinished when it was attached. Both refuse that right program.
