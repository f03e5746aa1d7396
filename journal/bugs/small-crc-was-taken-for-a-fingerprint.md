# A small CRC was taken for a fingerprint

## Found by

The tester of the core.

## How it showed

A receiver of release 0.2 had saved a cursor beyond its last commit, and its CRC was below 2^52, as one in 4,096 is. After the upgrade both ends
failed with `diverged` on every try, if nothing had been committed or the sender had lost its state (`streams/small-crc-is-taken-for-a-fingerprint`).

## Cause

The state's kind of digest was ignored if the state had no bytes, even beside a cursor that had some. And the receiver
[converted its state](old-backup-took-a-fingerprint-for-a-crc.md) for a sender without bytes, which names the fingerprint only by default.

## Fix

The state's kind holds for any cursor with bytes. Only a sender that has had bytes acknowledged can overrule it, or one that has lost its
state if the receiver's has no bytes either.

## Cost

Where no state shows the kind, the likelier is taken, and the other fails with `diverged`. That needs such a CRC and a lost state, or a backup from
before the upgrade beside a sender that has no bytes.

## Test

`UpgradedDigest.SmallCrc*`, and `UpgradedDigest.OpenBugASmallCrc*` for what is left.

## Tried and failed

At first an old state without bytes always meant a CRC, which failed a restore of one (`core/empty-backup-from-before-an-upgrade-diverges`).

A sender could settle those cases by computing both digests until it reaches the receiver, which was not built.
