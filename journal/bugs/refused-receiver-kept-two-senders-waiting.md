# A refused receiver kept two senders opening for ever

## Found by

The fault search, in 2 of 60,000 seeds.

## How it showed

A finished receiver seemed older than the last holder, so two senders refused it. Neither ever failed or finished.

## Cause

A finished stream cannot fail with `fenced`, so it admitted the senders in turn. Each time it said that it was saving an epoch, which ended their silence.

## Fix

Once a sender has refused a receiver, such words count for nothing until it admits one or has a new session.

## Cost

None.

## Test

`Succession.FinishedReceiverThatWakesKeepsNoTwoSendersWaitingForEver`, which failed before.

## Tried and failed

Making the finished receiver refuse all senders after a `fenced` was dropped, since one with an empty disk may still need it.
