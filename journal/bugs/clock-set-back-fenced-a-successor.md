# A clock that was set back fenced the only living process

[A lease](../fencing.md) has since replaced the wall clock and the heirs that this page describes.

## Found by

The tester of the changes to streams.

## How it showed

A sender restarted with a wall clock that was 5 s behind. It took a receiver that had been paused, and had an empty disk, for older
than the dead one (`durable/clock-set-back-fences-the-successor`).

## Cause

The holder's age was computed from a saved date, whatever had happened to the clock since.

## Fix

The holder's opening is also saved as a time since boot, with a hash of the boot's ID. That clock cannot be stepped, and it
is used unless the host has rebooted. Then the wall clock is used, as before.

## Cost

Ten bytes of the state file. A host that reboots with a wrong clock still misjudges its holder's age, since no other clock
spans a reboot. A jump of the newcomer's own monotonic clock still looks like a freeze.

## Test

`Succession.PausedSuccessorIsAdmittedThough*` and `Succession.SenderThatWakesIsFencedThough*`.

## Tried and failed

At first the date was ignored after a step or a reboot. After a plain reboot, a sleeper then replaced a successor that was cut
off for 3 s, and delivered a stale message, as the tester of this fix showed (`durable/woken-sender-delivers-after-a-reboot`).
Making the sleeper wait for half the timeout only put that off.
