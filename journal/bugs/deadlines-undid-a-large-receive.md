# Deadlines undid the progress of a large receive, and copies held the lock

## Found by

The testers of the runtime and of the connectors.

## How it showed

A loop of `receive_into` with a short deadline never got a large message. A late `receive_into`, or `extend_digest` of a
large source, silenced the endpoint for seconds.

## Cause

Each deadline copied all that had arrived out of the buffer, and each call copied it back. These copies, and the digest,
ran in one piece with the endpoint locked.

## Fix

A withdrawn message stays in the transport's memory until it is taken. `Receiver` copies in slices of 4 MiB, and serves
the network in between. `Endpoint::extend_digest` takes no lock.

## Cost

A message whose receive met a deadline is copied once more in full.

## Test

tests/unit/runtime/large_messages_test.cpp.

## Tried and failed

Nothing.
