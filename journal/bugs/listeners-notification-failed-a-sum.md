# A listener's notification failed a callback's sum

## Found by

The tester of the changes to groups.

## How it showed

Each rank of a ring started a sum in a callback of its own link's group. Another thread had a `notify` pending on the other link, and the job failed "in different callbacks" (`groups/listeners-notify-fails-a-callbacks-sum`).

## Cause

[The check of other threads' callbacks](callbacks-of-two-threads-swapped-two-sums.md) counted notifications, which start no collective.

## Fix

They are no longer counted. A listener's `on_done` still is, since it may be the call's true partner, and the error says to use `notify`.

## Test

`CallbackNames.AgreeBesideAnotherThreadsNotification`.

## Cost

None.
