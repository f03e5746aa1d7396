# After a disk error, `recv` acknowledged bytes that were only in the cache

## Found by

The tester of the operator's tools.

## How it showed

After one passing I/O error, both commands were run again and exited 0, but 3,072 bytes were zeros after a reboot:
`transfer/resume-after-a-disk-error-leaves-a-hole`.

## Cause

Linux marks a page clean after a failed write. On resuming, `recv` dropped the cache from its cursor on, which spares
the page that the cursor lies in. It then found the bytes there equal, and did not write them.

## Fix

It drops the whole file's cache, before it checks the file.

## Cost

A resumed `recv` reads the delivered part from the disk, also if it was in the cache.

## Test

`transfer.resume-after-a-disk-error-leaves-a-hole`, which needs root and failed before.

## Tried and failed

Writing equal bytes again would not depend on the kernel's dropping the pages, but with an old state it would rewrite
acknowledged bytes. It was not built.
