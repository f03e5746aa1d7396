# A closing NCCL endpoint kept its successor from the port

## Found by

The tester of connectors.

## How it showed

With no spare port, `listen` failed with "Address already in use" while another thread closed the last connection
(`nccl/nccl-closing-endpoint-holds-the-port`).

## Cause

An endpoint counted as gone once its last reference was, but it then lingered for its peers for up to 2 s.

## Fix

A device's next endpoint waits until the last one has closed, and so does the exit handler.

## Cost

That `listen` or `connect` can block for up to 2 s, if a peer of the last endpoint does not answer.

## Test

`Communicators.ANewOneTakesOverThePortOfOneThatIsStillClosing`.

## Tried and failed

Nothing.
