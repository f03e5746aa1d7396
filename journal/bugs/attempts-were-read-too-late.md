# The folder of attempts was read too late

## Found by

A tester.

## How it showed

- A replaced sender delivered for as long as its receiver did not commit.
- An opening returned before it had its attempt. If its mount hung, it later took over from its successor, and so did one that had failed and been closed.
- A sender that failed at its opening took no attempt, and so told its receiver nothing.

## Cause

Each end looked only at its own attempts, after a save or about once a second. The attempt was taken in the background.

## Fix

An opening waits for its attempt, and closing cancels the taking. A peer is admitted, a message is handed over and a save counts only after a later look at both ends' files. [The lease](../one-lease.md) has the design.

## Test

`AttemptsFolder.*`, `EveryPairSuccession.*`, `durable/replaced-sender-delivers-despite-the-attempts-folder`, `durable/slow-opening-takes-over-from-its-successor`, `durable/failed-opening-fences-its-successor` and `durable/early-failure-is-not-told-under-an-attempts-folder`.

## Cost

Each batch of messages waits for one look. An opening waits for four calls on the shared folder and three syncs.
