# Pages that another process held hid a hole in the output

## Found by

The testers of known bugs and of the operator's tools.

## How it showed

`transfer/mapped-output-keeps-a-hole-after-a-disk-error` and `served-output-keeps-a-hole-after-a-disk-error`: after a disk error both ends
resumed and exited 0, and 1 MiB of acknowledged bytes was not on the disk.

## Cause

`recv` asked the kernel to drop its cache, and then skipped the bytes that were equal. The kernel keeps pages that a mapping or a socket
holds, and calls them clean.

## Fix

Every byte after the cursor is written. Every check of earlier bytes reads with `O_DIRECT`, so it also finds the holes that earlier
releases left.

## Cost

After a lost state or a shortened output, the whole file is written again. A finished output is checked at the speed of its disk, and not
of the cache.

## Test

The first script, `cached-copy-passes-for-a-finished-output`, and the tests of `test_resuming.py` that say where writing begins.

## Tried and failed

Dropping the cache, which was the earlier fix.
