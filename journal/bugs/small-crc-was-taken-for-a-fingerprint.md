# A small CRC was taken for a fingerprint

## Found by

The tester of the core.

## How it showed

A receiver of release 0.2 had saved a cursor beyond its last commit, and its CRC was below 2^52, as one in 4,096 is. After the upgrade both ends
failed with `diverged` on every try, if nothing had been committed or the sender had lost its state (`durable/small-crc-is-taken-for-a-fingerprint`).

## Cause

The state's kind of digest was ignored if the state had no bytes, even beside a cursor that had some. And the receiver
[converted its state](old-backup-took-a-fingerprint-for-a-crc.md) for a sender without bytes, which names the fingerprint only by default.

## Fix

The state's kind holds for any cursor with bytes. Only a sender that has had bytes acknowledged can overrule it, or one that has lost its
state if the receiver's has no bytes either.

That made a saved fingerprint on a backup from before the upgrade pass for a CRC. So the sender now checks: the tail of a CRC that covers all the bytes is
their fingerprint, and so is what `extend_digest` gave for a seek. If the receiver's cursor holds that, the next Offer makes it convert its state.

## Cost

A new field of the Offer. Such a small CRC still diverges if no state shows its kind: the sender's is lost, and the receiver's is lost or has no bytes.

## Test

`UpgradedDigest.SmallCrc*`, `FingerprintResumesOn*` and `SeekShows*`, and `OpenBugASmallCrc*` for what is left.

## Tried and failed

At first only the likelier kind was chosen, without that check. Testers showed restores that had worked before and then failed
(`durable/empty-backup-from-before-an-upgrade-diverges`, `durable/both-backups-from-before-an-upgrade-diverge`).
