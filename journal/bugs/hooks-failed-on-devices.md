# Hooks on devices hung or failed in right programs

## Found by

Testers.

## How it showed

PowerSGD failed beside another backend, a caught error of an inner pass cancelled the callbacks, and a pass on the caller's thread or on two devices hung. PowerSGD also failed if a pass computed for longer than the timeout.

## Cause

A hook was watched only if DDP's own group was ours, passes were counted for each thread, and only a thread that had added a turn could finish it. A hook that was put off had the limit of one that waits by a lock.

## Fix

Every hook is watched, the engine is asked for a pass's depth, and each of a model's threads can finish its turns. A hook that is put off whole has no limit.

## Test

`torch/powersgd-fails-on-a-device-*`, `torch/caught-error-cancels-a-devices-callbacks`, `torch/device-pass-on-the-callers-thread-hangs`, `torch/hook-of-a-model-on-two-devices-hangs` and `torch/long-backward-pass-fails-a-hooks-callback`.
