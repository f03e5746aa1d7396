# A paused local peer crashed its sender

## Found by

The tester of the runtime.

## How it showed

The sender died of SIGSEGV when a peer on its host, named by a name with two addresses, woke from a pause of over 1.1 s.

## Cause

A reply in the first session made the flow destroy its attempt at the second address, during the walk over all sessions.

## Fix

`LocalConnector::stop` only ends the attempt. The timer that destroys every other session destroys it.

## Cost

None.

## Test

`LocalSetup.APausedPeerWithTwoAddressesResumes`.

## Tried and failed

Nothing.
