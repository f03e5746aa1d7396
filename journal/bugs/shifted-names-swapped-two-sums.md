# Shifted names let two sums be swapped

## Found by

The tester of the core.

## How it showed

Rank 0 had once attached an empty `on_done`. Two later callbacks ran in different orders, and their sums were swapped with no error (`groups/one-more-callback-on-one-rank-swaps-two-later-sums`).
One `notify` did the same through the numbers of groups (`groups/one-ranks-notify-renumbers-groups-and-swaps-two-sums`). Release 0.4 does both.

## Cause

A name counts the callbacks that were attached before it, so one rank's first had the name of another's second. The two that were left had then overtaken nothing, and agreed too.

## Fix

A call says how many calls later callbacks have made in the group before it, and the ranks must agree on that. It depends only on the order of the calls, and on no earlier callback.
Calls with a place are not counted, since they run at any time. The count has four bits, so a difference of exactly 16 would pass.
So the second of two swapped calls fails, whatever the names. Notifications [number their groups apart](listeners-notification-renumbered-the-groups.md), which fails the first call of that script.

## Still open

After an extra `on_done`, the first of the two calls can still succeed with a wrong result (`ShiftedCallbackNames.OpenBug*`).
Until the second call it has a right twin: the ranks' counts are equal, the earlier callback starts nothing, and it has finished on only one of them.

## Cost

A call from a callback takes a lock for each unfinished callback that it overtakes. A program now fails if its ranks attach two callbacks in different orders, although they run in the same one. The guide already forbade that.

## Test

`ShiftedCallbackNames.FailTheSecond*`. `CallbackNames.AgreeIfEveryRankRunsTheSecondFirst` passed before too.

## Tried and failed

The first fix said only whether there had been such a call. The tester of the fixes showed that a third callback, which overtook both, then hid the swap (`groups/third-callback-hides-two-swapped-sums`).
With the count, none of 3,200 random programs that mix right and wrong orders ended wrongly without an error. In 21 a first sum was wrong before the group failed.

These were dropped on paper, as ways to fail the first call:

- Never letting a callback that has overtaken another agree with one that has not. That fails the twin by chance, as when a send's callback frees its buffer.
- Putting the operation's tag or the callback's type into the name. Ranks often differ in those on purpose, and swapped callbacks can be alike in both.
- Holding the call until the overtaken callback has run. That one may wait for a message which is sent only after the sum.
