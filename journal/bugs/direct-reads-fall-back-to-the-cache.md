# A direct read came from the cache, and hid a hole

## Found by

The tester of the fixes to file transfers.

## How it showed

`transfer/cached-copy-passes-where-direct-reads-fall-back`: on ext4 with `data=journal`, both ends exited 0 with a hole on the disk. The
script plants the hole in the image.

## Cause

That file system accepts `O_DIRECT`, and reads the cache all the same. `recv` dropped the cache only if the flag was refused.

## Fix

It always drops the cache. Pages that a mapping holds cannot be dropped, so `recv` looks for them wherever a direct read of one byte is
accepted, which a disk would refuse. Once the digest has matched, it writes those pieces again, syncs them, and checks once more.

## Cost

A check empties the cache of that file. On such a file system, a resume with held pages reads the output twice, and writes some acknowledged
bytes again. An end that answers for another transfer writes nothing, so there it still believes held pages. Its receipt is saved only after
a sync has succeeded. Only ext4 was tried.

## Test

That script, and `mapped-copy-passes-where-direct-reads-fall-back`.

## Tried and failed

Nothing. Failing on held pages was not taken, since any program that maps the output would then stop a resume.
