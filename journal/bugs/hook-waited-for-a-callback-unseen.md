# A DDP hook that waited for a callback by a lock hung for ever

This page describes release 0.5. [Other rules have replaced its fix](../callbacks-of-hooks.md#without-clocks).

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

The hook limited its buckets in flight by a semaphore, or by polling `done()` (`torch/hook-that-limits-its-buckets-in-flight-hangs`).
One that only counted its works with `is_completed()` made the ranks differ (`torch/hook-that-polls-its-works-makes-the-ranks-differ`).

## Cause

A callback may communicate only once the backend sees the hook wait for it. It saw no lock, and took every glance for a wait.

## Fix

The callback watches the hook's thread. If that stands still outside PyTorch for 30 s, or 3 s if the callback has a group of its own, the callback goes on, and remembers the place. `is_completed()` is a wait only if one call of the hook asks 16 times.

## Cost

The first such wait takes that long. A hook that sleeps for as long on only some ranks can fail with "the ranks differ".

## Test

`test_a_hook_may_watch_its_callbacks_by_other_means_than_wait`.

## Tried and failed

Dropped on paper: letting a callback use a group of its own at once. In the first step, nothing shows that the backward pass will not use that group too.

With 3 s for all groups, one slow write failed a job. And two callbacks got out at one wait, on some ranks (`torch/slow-hook-makes-the-ranks-differ`).
