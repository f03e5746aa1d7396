# A DDP hook's callback ran late although its future was done

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

A hook with one workspace gave buckets each other's gradients, with no error (`torch/hook-defers-the-callback-of-a-done-future`).

## Cause

Every callback of a hook went to the hooks' thread, and so raced with the next bucket.

## Fix

If the hook has completed the future or waited for it, the callback runs at once. That holds on every rank, so its collectives keep their order.
A barrier, `wait_all` and a poll that finds it done count as waits.

## Cost

A hook that waits for a work on only some ranks, before it attaches a callback that communicates, now fails with "the ranks differ".

## Test

`test_the_callback_of_a_done_future_runs_at_once`.

## Tried and failed

Dropped on paper: running every done future's callback at once. Its collectives would then come first on the late ranks only.

The first fix had `then` wait for the hooks' thread if the future merely happened to be done. That hung a hook which held a lock, and missed three ways to wait
(`torch/hook-that-attaches-under-a-lock-hangs`, `torch/callback-of-a-done-sum-reads-a-later-bucket`).
