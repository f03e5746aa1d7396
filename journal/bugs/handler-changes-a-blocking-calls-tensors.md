# A signal handler that swapped weights spoiled a blocking sum

## Found by

The tester of the clients.

## How it showed

While a blocking all-reduce waited for a late rank, a handler copied averaged weights in, saved them, and put the weights back. Every rank got a
wrong sum with no error (`torch/torch-handler-that-swaps-weights-spoils-the-sum`). Gloo runs no handler during a blocking call.

A child that a handler forked also got an error about its parent's endpoint in place of its `SystemExit`.

## Cause

A hold stops only writes. Sends that are queued go on reading the caller's memory, and the hold's copy is made 0.2 s into the handler.

## Fix

In PyTorch, a blocking call on the main thread works on copies of its tensors if the program has a handler of its own. `SIGCHLD`'s does not
count, since every `DataLoader` sets one. A forked child leaves its parent's hold and group alone.

## Cost

Such programs, which include those of Lightning, pay a copy of each tensor that a blocking call reads and of each that it writes, and the memory.
A blocking sum of 16 MB between two ranks on one host then [takes 2.4 times as long](../cost-of-correctness.md).
Every blocking call looks its handlers up. Asynchronous calls and those under `backward()`, so all of DDP's, are used in place as before,
and so are the buffers of Python's own groups. A handler must not write to those.

## Test

`test_a_handler_may_change_and_restore_the_tensors_of_a_blocking_call` and `test_a_child_that_a_handler_forks_can_exit` in
tests/system/torch/test_interrupts.py.

## Tried and failed

Copying only once a signal has come was dropped on paper, since a stream cannot give back a message that it has begun to send. Keeping handlers
back as Gloo does would leave a job that waits for a late rank deaf to `SIGTERM`.
