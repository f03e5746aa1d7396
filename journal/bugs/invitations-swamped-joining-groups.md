# Invitations swamped thousands of joining groups

## Found by

The tester of the core.

## How it showed

Two processes that made 3,000 groups during a short cut never finished joining (`core/invitations-swamp-many-joining-groups`).

## Cause

Each opening receiver invites five times a second, and for each Invitation the peer hashed the name of every opening sender.

## Fix

Senders are indexed by their token as they open. Invitations that name no stream go to a peer at most every 100 ms.

## Cost

One HMAC and one entry for each sender that is opened.

## Test

`Invitations.CostTheSameHoweverManyStreamsAreOpening`.

## Tried and failed

Nothing.
