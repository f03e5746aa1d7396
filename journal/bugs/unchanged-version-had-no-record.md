# An unchanged version had no record

## Found by

A tester.

## How it showed

A job that restarted on new hosts, with both cursors and its version, failed with `diverged`. So did a sender that had added a version while it was behind its receiver.

## Cause

Only the state folders recorded a version, and the sender saved one only once it had caught up.

## Fix

24 bits of a received cursor's `issuer` seal the version, the names and the digest. A version is saved with any commit that was checked.

## Test

`Resuming.TakesTheVersionFromTheReceiversCursor*`, `Resuming.SeeksAheadToANamed*`, `Resuming.SavesAnAddedVersion*`, `durable/version-fails-a-job-on-new-hosts` and `durable/added-version-is-not-saved-behind-the-receiver`.

## Cost

Another version's cursor passes the seal once in 17 million times. The incarnation keeps 32 bits of the issuer, in place of 56.
