# The kernels of a device's callbacks were not ordered

## Found by

A tester.

## How it showed

After `wait()`, a barrier or a wait for a hook's future on another stream, a program read the sum where its callback had put the average. An inner callback of a hook ran on a stream of the pool, so DDP took the sum for the mean.

## Cause

Only the host's part of a callback was waited for, and the relays of hooks had no devices.

## Fix

[A callback ends once its kernels have run](../callbacks-and-streams.md), and every callback of a hook runs on the hook's stream. A tester then showed that the wait met other users' kernels on the pool's stream, so a callback now leaves one that is busy.

## Test

`test_waits_and_handlers_follow_the_kernels_of_callbacks`, `test_a_hooks_callbacks_run_on_its_stream*` and `torch/hung-stream-holds-up-another-groups-callbacks`.
