# A sender cannot repeat and flush steps from before an upgrade

## Found by

The tester who repeated the check of the record. Release 0.2 fails alike.

## How it showed

A sender repeated ten messages that were committed under release 0.2, and its first flush failed with `aborted`
(`durable/upgraded-sender-cannot-flush-old-steps`).

## Cause

Format 1 saved no history, so the receiver can vouch only for its last place.

## Fix

None. It is **still open**. A sender that starts from `queued()`, or does not flush before that place, resumes.

## Cost

None.

## Test

The script, which is expected to fail.

## Tried and failed

No fix is safe. Take two reruns, of which one repeats the first step and the other changes it. Both ends hold only a CRC of all ten steps, and
any first step agrees with that CRC under some nine that follow. So at the first flush the two runs cannot be told apart, and get the same answer:

| Answer | Why it loses |
| --- | --- |
| Success | The changed step is reported as delivered. A later `diverged` comes after the program has acted on that. |
| Waiting | The program never queues the steps that would allow the check. |
| A request to seek | A seekable sender gets that already. Any other has not promised to handle it. |

Neither end has the bytes, so the history cannot be rebuilt at the upgrade. What format 1 does keep, the cursors of its two copies, is
already used.

A receiver that was killed between its application's save and its commit forgets even those (`durable/kill-before-an-upgrade-drops-the-last-commit`), as release 0.2 did. Its state is
just that of a [restore from another run](restored-history-vouched-for-other-bytes.md), so keeping them would vouch for bytes that were never delivered.
