# A rank closed its groups too early, or too slowly

## Found by

The testers of the connectors and of the clients.

## How it showed

An exit handler found its group closed, a callback was killed, and a late rank lost a broadcast
(`connectors/torch-exit-*`). Under PyTorch 2.7's debug mode, `destroy_process_group` cut a sum short
(`torch/torch-destroy-cuts-collectives-in-debug-mode`). After an exception it took 2 s for each group
(`torch/torch-destroy-waits-for-each-group`).

## Cause

The backend closed in an ordinary exit handler, with 2 s for each group whatever the reason. The old debug wrapper does
not pass `shutdown()` on.

## Fix

The groups close after all exit handlers. Without an exception, the rank waits for its collectives and callbacks. To learn the
status, the backend notes when the interpreter reads the `code` of the `SystemExit` that ends it. Groups share one grace period.
`shutdown()` and `abort()` reach the backend past the old wrapper. A chain of callbacks is followed for 16 links.

Closing the groups woke daemon threads just as Python ended, which aborted the process
(`torch/torch-exit-wakes-a-daemon-thread-and-aborts`). They now stay asleep.

A collective in a `__del__` method at exit found its group closed, though it works with Gloo. After a success, a group with no pending future now
stays open to the exiting thread until the C library's `exit()`. Futures raise there, since their threads could no longer take the GIL.

## Cost

`SystemExit.code` becomes a property that wraps the original. The other ranks hear of an exit only once Python has finalized its objects.
An exit takes 0.1 s longer if threads other than the main one have made calls.

## Test

tests/system/torch/test_leaving.py.

## Tried and failed

Wrapping `sys.exit` missed a bare `raise SystemExit` (`torch/torch-system-exit-waits-for-the-timeout`), and counted one that
was caught (`torch/torch-caught-exit-cuts-the-last-collective`).

Keeping the groups open for `__del__` also where other threads make calls let Python end before those had stopped, which aborted a quarter of such
exits (`torch/torch-exit-beside-a-busy-daemon-thread-aborts`). Closing those programs' groups before the finalizers mostly gave
the threads the time, but failed their `__del__` methods. Now the groups stay open, and the exit lets such threads run for 0.1 s, so that they
reach their next call or wait and stay there.
