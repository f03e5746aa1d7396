# A cancelled thread aborted a C program

## Found by

A tester of the interfaces.

## How it showed

`pthread_cancel` of a thread that was blocked in a call aborted the process. So did the same in C++.

## Cause

Waits and system calls are cancellation points, and the unwinding met functions that must not throw. It would also have left the core half changed.

## Fix

Cancellation is off within each call of the C interface and of the NCCL plugins, each call that reaches an endpoint's core, and the opening and closing of endpoints and descriptors.

## Cost

A cancelled thread ends only once its call has. A wait with no timeout needs a `taketurns_cancel` or a stop token. The thread that runs an `EventLoop` is not covered, and is ended with `stop()`.

## Test

`CThreads.AreCancelledOnlyOutsideCalls`, `CppThreads.LeaveTheirEndpointWorkingIfTheyAreCancelled` and `cancelled-thread-aborts-a-c-program`.
