# One rank's `notify` failed a right program

## Found by

The tester of the core.

## How it showed

Rank 0 kept a spare receive with a `notify`. All ranks started a sum in the callback of a subgroup's sum, and the group failed with `incompatible` (`groups/listener-in-another-group-fails-a-callbacks-sum`).
Release 0.4 runs that program.

## Cause

The notification never ran, so every later callback had overtaken it, and had its name compared. It had also given its group the thread's first number, so the names differed on that rank.

## Fix

Notifications number their groups apart. Overtaking one counts only against a callback that a notification has attached, since only such a one can be the overtaken call.

## Cost

A call from a callback walks past the unfinished notifications that its thread or group had attached earlier.

## Test

`CallbackNames.AgreeBesideOneRanksNotification*` and `DoNotMatterThoughANotificationIsOvertaken`. `TellOneThatANotificationHasAttachedFromALaterOne` shows that no swap has been let through.
