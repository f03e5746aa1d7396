# A silent name server starved a live peer

## Found by

The tester of the runtime.

## How it showed

With 32 peers whose name server was down, the stream to a peer in /etc/hosts failed after 30 s with "its lookup has not
ended".

## Cause

All lookups waited in one queue for eight threads, and each silent one took 10 s.

## Fix

A lookup counts toward the eight only for its first 50 ms. The newest name goes first, and names that were slow last time
wait apart.

## Cost

Up to 256 threads while a name server is first found silent, and then 32.

## Test

`Resolver.NamesWhoseServerIsSilentDoNotHoldUpAnother`.

## Tried and failed

Nothing.
