# A recorded greeting took all of a rank's descriptors

## Found by

The tester of reports.

## How it showed

A client without the key held about 1,000 connections, and the rank could open no file (`membership/replayed-greeting-uses-up-a-ranks-descriptors`).

## Cause

A greeting proved nothing, and one that called itself vital always got room. NCCL's handle held all that it needed.

## Fix

A connection counts, and its peer is recorded, only once it has answered a fresh challenge. At most 64 others are kept, and they take no peer's room. The handle holds no proof.

## Cost

One more round trip for each connection.

## Test

`ProxiedWitness.KeepsFewConnectionsOfStrangersAndStillTakesAPeers` and `ProxiedWitness.BelievesNoRecordedGreetings`.

## Tried and failed

Nothing.
