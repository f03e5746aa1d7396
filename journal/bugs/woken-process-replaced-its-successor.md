# A process that woke replaced its successor

## Found by

The tester of streams.

## How it showed

A sender or a receiver that was paused before it first attached took the stream over when it woke
(`core/woken-sender-fences-its-successor`, `core/woken-receiver-replaces-its-successor`).

## Cause

An incarnation without an epoch could quote any epoch that it heard of.

## Fix

Each end states its age. The issuer keeps a lower bound on when its holder was opened, and refuses a newcomer that is
older, unless that one had the latest epoch on its disk. An issuer that has restarted has no bound yet, so it makes a
newcomer that has been frozen wait 1 s for the holder.

## Cost

An older newcomer that has noticed no freeze may be a standby, so it is admitted once the holder has been silent for
half the timeout. A freeze of under a second can go unnoticed. A jump of the monotonic clock counts as a freeze, and can
fence a newcomer that has an empty disk, which reopening clears. If the issuer restarts and the holder stays away for
over 1 s, an older process can still take over.

## Test

`Succession.SenderThatWakes*` and `Succession.ReceiverThatWakesBeforeItsFirstOfferIsFenced`.

## Tried and failed

Nothing.
