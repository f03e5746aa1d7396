# Invitations swamped thousands of joining groups

## Found by

The tester of the core.

## How it showed

Two processes that made 3,000 groups during a short cut never finished joining (`groups/invitations-swamp-many-joining-groups`).

## Cause

Each opening receiver invites five times a second, and for each Invitation the peer hashed the name of every opening sender.

## Fix

Senders are indexed by their token as they open. Invitations that name no stream go to a peer at most every 100 ms.

The script still failed on a busy machine, and always with both processes on one core. Sending 15,000 Invitations a second left the
application no time to make its remaining groups, so the others never stopped inviting. Now about 256 streams are named to a peer in
200 ms, drawn by lot. On one core the groups then join 2 s after the repair.

## Cost

One HMAC and one entry for each sender that is opened. If thousands of groups each list a rank behind NAT at an address where another
endpoint answers, the last of them finds it after several seconds.

## Test

`Invitations.CostTheSameHoweverManyStreamsAreOpening` and `ForThousandsOfStreamsAreFewAndNameEachInTheEnd`, which failed before.

## Tried and failed

Nothing.
