# A sender that exited at the very end failed its receiver

## Found by

The author of the fix for lost last words, who left it open.

## How it showed

The link was cut, or the receiver was killed, just after the sender had heard of the end's commit. `finish` returned a
second later and the process exited. The durable receiver then failed with `peer_silent`, on every run.

## Cause

The sender showed as finished while it still had to tell the receiver that the end was saved.

## Fix

A durable sender finishes only once the receiver has confirmed that, has said that it is leaving, or has been silent for the
timeout. A blocking call whose deadline comes first succeeds, since the stream was delivered. `send` keeps the wait of 1 s,
because `recv` succeeds without the news.

The sender also counted as delivered while a save was under way, if its old end had the same bytes in other messages. It now
goes by what it shows as acknowledged.

## Cost

If the receiver dies in that moment for good, or exits and its last packets are lost, `finish` takes the timeout instead of
1 s. No sender can tell those cases from a cut.

## Test

`FinishedSender.*` and `SenderWaits.FinishSucceedsAtItsDeadlineWithoutAConfirmation`.

## Tried and failed

Letting the receiver finish at its timeout was dropped. It would report an end that the sender may never have saved.
