# A sender cannot repeat and flush steps from before an upgrade

## Found by

The tester who repeated the check of the record. Release 0.2 fails alike.

## How it showed

A sender repeated ten messages that were committed under release 0.2, and its first flush failed with `aborted`
(`streams/upgraded-sender-cannot-flush-old-steps`).

## Cause

Format 1 saved no history, so the receiver can vouch only for its last place.

## Fix

None. It is **still open**. A sender that starts from `queued()`, or does not flush before that place, resumes.

## Cost

None.

## Test

The script, which is expected to fail.

## Tried and failed

Nothing. Acknowledging such a step unchecked would report changed bytes as delivered.
