# A sender's state from before the upgrade took its fingerprint for a CRC

## Found by

The tester of the tools.

## How it showed

A stream had the fingerprint since the upgrade. Its sender's state was restored from before, and the receiver's was restored or lost. With the sender's saved cursor
behind the receiver's, both ends failed with `diverged` (`durable/senders-cursor-on-a-state-from-before-an-upgrade-diverges`).

## Cause

The sender continued its cursor as a CRC. It could [recognize the receiver's fingerprint](small-crc-was-taken-for-a-fingerprint.md) only if it had digested from the first byte.

## Fix

A sender whose cursor is small enough, and lies beyond its state, continues it as a fingerprint too. If that gives the receiver's cursor, both ends convert their states.

## Cost

Until the receiver's position is verified, such a sender digests each message once more, within the call that queues it.

## Test

`UpgradedDigest.SendersFingerprintResumes*`, which failed before.

## Tried and failed

Taking such a cursor for a fingerprint outright, or for its own tail, was dropped. Either would fail some streams whose CRC is really that small.
