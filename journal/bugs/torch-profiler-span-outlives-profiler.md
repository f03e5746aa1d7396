# A work that outlived the profiler corrupted the heap

## Found by

The tester who did a user's work.

## How it showed

A rank aborted in `free()` (`torch/profiler-that-stops-first-corrupts-the-heap`).

## Cause

A work's span ended when the work did, and wrote to records that the stopped profiler had freed.

## Fix

Spans end on the thread and in the call that began them: one for the call, and one for each wait.

## Cost

The profiler no longer shows how long a collective ran in the background.

## Test

`test_a_work_may_outlive_the_profiler` in tests/system/torch/test_like_gloo.py.

## Tried and failed

Holding the profiler's state would not do, since stopping frees the records within it.
