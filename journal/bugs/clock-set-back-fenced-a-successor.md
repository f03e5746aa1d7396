# A clock that was set back fenced the only living process

## Found by

The tester of the changes to streams.

## How it showed

A sender restarted with a wall clock that was 5 s behind. It took a receiver that had been paused, and had an empty disk, for older
than the dead one (`streams/clock-set-back-fences-the-successor`).

## Cause

The holder's age was computed from a saved date, whatever had happened to the clock since.

## Fix

The date of the host's start is saved too. That is the wall clock minus the time since boot, so it changes with every step and every
reboot. If it has changed, the holder's date is ignored.

## Cost

Five bytes of the state file. After a reboot of the issuer, a sleeper takes over unless its successor returns within 1 s, as it always
did in release 0.2. No clock that can be trusted spans a reboot. A jump of the newcomer's own monotonic clock still looks like a freeze.

## Test

`Succession.PausedSuccessorIsAdmittedThoughTheWallClockWasSetBackByTheTimeAway`.

## Tried and failed

Making the newcomer wait for half the timeout on a doubtful date was dropped, since its own timeout can pass meanwhile.
