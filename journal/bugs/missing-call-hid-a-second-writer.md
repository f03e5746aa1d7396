# A missing system call hid a second writer

## Found by

A review.

## How it showed

Without `statx`, `fstatfs` or `FS_IOC_FIEMAP`, a transfer only warned that it could miss a write.

## Cause

Those calls are the only sight of a writer on another host, or through a mapping of a file in memory.

## Fix

An end refuses such a file unless the other calls show that it is on a local disk. `--no-other-writers` lets it go on, and also lets `send` take a source in memory that it cannot lease.

## Test

`test_a_source_whose_writers_could_go_unseen*` and `test_a_file_that_may_be_shared*`.

## Cost

Such a sandbox needs that option.
