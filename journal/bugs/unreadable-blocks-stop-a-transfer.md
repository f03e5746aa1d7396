# After a disk error on ext4, `recv` never resumed

## Found by

The tester of the operator's tools.

## How it showed

`transfer/recv-cannot-resume-after-a-disk-error-on-plain-ext4`: each later run failed with `storage`, on a disk that worked.

## Cause

ext4 refuses to read the blocks of a failed write until they are written again, and `recv` read them in order to compare.

## Fix

Unreadable bytes after the cursor count as garbage, and are replaced if the output bears this transfer's mark.

## Cost

None.

## Test

That script.

## Tried and failed

Nothing.
