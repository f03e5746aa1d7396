# A process that woke replaced its successor

[A lease](../fencing.md) has since replaced the wall clock and the heirs that this page describes.

## Found by

The tester of streams.

## How it showed

A sender or a receiver that was paused before it first attached took the stream over when it woke
(`durable/woken-sender-fences-its-successor`, `durable/woken-receiver-replaces-its-successor`).

## Cause

An incarnation without an epoch could quote any epoch that it heard of.

## Fix

Each end states its age. The issuer keeps a lower bound on when its holder was opened, and refuses a newcomer that is
older, unless that one had the latest epoch on its disk. The issuer saves that bound as a date of its own wall
clock, so it outlasts a restart. The date is never held against the holder itself, or against a process that is younger than
the issuer. Since the clock may have been stepped, a restarted issuer also makes a frozen newcomer wait 1 s for the holder.

An end that has not attached yet wakes every 50 ms, so it notices any freeze of over 0.3 s.

## Cost

An older newcomer that has noticed no freeze may be a standby, so it is admitted once the holder has been silent for
half the timeout. If the issuer has lost its state as well, nobody remembers the successor, and the sleeper holds the
stream until the successor returns. So it does if the issuer [cannot trust its date](clock-set-back-fenced-a-successor.md). A newcomer
that has an empty disk can be fenced by a jump of its own clock before it attaches, which reopening clears: Linux derives both clocks from one counter, so no host can tell that from a freeze.
The fault search allows for just that case. It had allowed any fencing after a jump, which hid that a holder could be fenced by an
issuer that restarted before dating it.

## Test

`Succession.SenderThatWakes*` and `Succession.ReceiverThatWakes*`.

## Tried and failed

At first the bound was kept only in memory. A sleeper then took over if the issuer restarted while the successor was away.
Refusing every frozen newcomer after a restart needs no clock, but fences a true successor whose whole job was suspended.

For the two cases of `Succession.OpenBugASleeper*`, every rule that fences the sleeper also fences a true successor:

- After a restore from before the successor, the receiver's disk and all that it hears are just as if the successor had never run. The sleeper is then the only
  sender, and was merely paused, so it must be served.
- After a reboot with a clock that is an hour ahead, the receiver sees just what it would after an hour's outage, in which a true successor was opened and paused.
  Comparing the two senders' own wall clocks only moves the trust to two more clocks, and would fence a successor on a host whose clock is behind.
