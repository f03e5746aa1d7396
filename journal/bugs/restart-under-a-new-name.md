# A quick restart under a new group name went unnoticed

## Found by

The tester of recorded histories.

## How it showed

A rank restarted at its address and created a group with a new name. The others waited for all of `silence`.

## Cause

The new process had no streams of the old names, and answered Detached, on which a sender only offers again.

## Fix

An ephemeral sender remembers the identity of the endpoint that answered it, and fails with `peer_restarted` on a Detached
from another.

## Cost

None.

## Test

`PeerIdentity.AnEphemeralStreamFailsAtOnceIfAnotherEndpointAnswers`.

## Tried and failed

Nothing.
