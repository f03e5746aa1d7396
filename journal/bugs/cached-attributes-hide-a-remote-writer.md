# `send` missed a writer on another host

## Found by

The review of known bugs, by reading.

## How it showed

`transfer/writer-on-another-host-tears-the-source`: both ends exited 0 with a mixture of two versions. It uses a FUSE server that lets its
client cache. No real NFS server was used.

## Cause

The client answered `fstat` from its cache of attributes, and the second pass from its cache of pages.

## Fix

Before and after each check, `statx` with `AT_STATX_FORCE_SYNC` asks the server. A write that is still in the cache of its own host is not
yet in the file, and no reader can see it.

## Cost

A few round trips to the file server for each transfer.

## Test

That script.

## Tried and failed

Nothing.
