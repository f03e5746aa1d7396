# Daemon threads and Gloo's threads crashed a process at its exit

## Found by

CI, in `test_a_finalizer_at_exit_finds_the_group_open` on PyTorch 2.7. A loop on a loaded machine then showed it in 1 of 60 jobs.

## How it showed

A rank that had succeeded died of SIGABRT, with "terminate called without an active exception". Looking for more of the kind gave three others:
a daemon thread in a future's callback, a Gloo group's thread that frees a tensor, and a SIGSEGV in the plain Python binding.

## Cause

An ending Python unwinds each thread that asks for the GIL, and C++ frames do not survive that. [The earlier fix](slow-store-aborted-a-rank-at-its-exit.md) covered a thread from its first call of
the backend on. But `dist.recv` gives up the GIL inside PyTorch before it gets there. And wherever our C++ called Python code, the unwinding freed Python objects without the GIL.

## Fix

At the exit the backend lists Python's threads, and each of them sleeps if it is terminated with no exception. That replaces the marks which helpers and calls had to set.
Both bindings call Python code through `python::call`, which stops the unwinding before it reaches an object.
The tester of the clients then found it in a daemon thread that trains (`torch/exit-beside-a-daemon-that-trains-crashes`), so the functions that we hand to PyTorch go through it too.

Gloo's threads cannot sleep, since its destructor joins them. So the exit gives up the GIL, and waits until each runnable thread rests or has run for 100 ms.
That replaces a fixed sleep of 100 ms.

## Cost

An exit takes 100 ms longer beside a thread that spins, and up to 10 s if that thread is starved.

## Test

`test_a_daemon_thread_may_be_anywhere_as_python_ends`, `test_gloos_thread_may_be_freeing_a_tensor_at_exit` and
`test_the_interpreter_exits_cleanly_past_a_daemon_thread_that_is_building_a_result`.

## Tried and failed

Dropped on paper: putting every thread to sleep, which turns Gloo's abort into a hang, and finding Gloo's threads by name, which PyTorch 2.7 does not give them.
A Gloo collective that is left running, and ends in the very moment of the exit, can still abort the process. That is PyTorch's own fault: 2.7 does it with this backend not loaded, if a sum of a NumPy array ends during a slow `__del__`.
