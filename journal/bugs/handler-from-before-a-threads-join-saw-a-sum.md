# A handler that was set before a thread's join saw a sum

## Found by

A tester of the new rules for signal handlers.

## How it showed

A program set its handler, and then called `init_process_group` on another thread. The handler saved a tensor that was half summed (`torch/handler-from-before-a-threads-join-sees-a-sum`).

## Cause

Only the main thread may replace a handler, so the backend left the earlier ones unwrapped.

## Fix

The joining thread asks the main one to wrap them, by `Py_AddPendingCall`. Python runs signal handlers before pending calls, so one gap remains: a main thread that has been blocked ever since the join, while other threads make all the calls.
Wrapping at `import torch` would close it, but would touch the handlers of programs that never use the backend.

## Cost

None after the join.
