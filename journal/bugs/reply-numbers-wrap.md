# Replies could not be read once their numbers had wrapped

## Found by

The tester of recorded histories, by reading the code.

## How it showed

It was not seen on real processes. After over eight million lost replies, a sender could open no further one, and the
responder ignored its Hellos.

## Cause

A reply carries 24 bits of its number, which were expanded only to the nearest candidate.

## Fix

After a second of silence, a reply that does not open is tried under one later period as well, and successive replies try
successive periods.

## Cost

One more decryption for each bad reply during a silence.

## Test

`PeerIdentity.RepliesAreReadAfterTheirNumbersHaveWrapped`.

## Tried and failed

Nothing.
