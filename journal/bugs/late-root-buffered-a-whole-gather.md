# A late root buffered a whole gather

## Found by

A tester of the core.

## How it showed

A root that was 2 s late for a gather of 32 ranks took 505 MB beyond its buffers, and failed under a memory limit.

## Cause

Each stream kept a window of 16 MiB open between calls, with no limit on their sum.

## Fix

The streams that a call opens share 64 MiB, with at least one chunk each. That root now takes 80 MB.

## Cost

A rank that is early can send less ahead of its peer's call. A stream keeps the window that it opened with, so many calls that each open a few streams can still add up to more. On a long path, windows are up to eight times as large.

## Test

`groups/late-root-buffers-a-whole-gather`.
