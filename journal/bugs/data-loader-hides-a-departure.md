# A receive from any source waited although nobody could send

## Found by

The tester of the clients.

## How it showed

A worker was killed, or raised and exited, and the remaining ranks all waited for messages. They raised only after `silence` or at their timeout (`torch/any-source-recv-misses-a-death`,
`torch/torch-data-loader-hides-a-rank-that-raised`, `torch/torch-progress-bar-hides-a-death` and two more).

## Cause

A rank that has gone may have done its part. The library had [guessed from the kernel's view of threads](ranks-seemed-stuck-that-could-send.md) whether another could still send, and that guess was removed.

## Fix

The bindings say when a wait blocks its whole process. They know the interpreter's threads and the pending callbacks, and no signal handler runs during a wait, so a loader's does not count.
The receiver asks the ranks one by one, and fails once two rounds find them all blocked, with no message in between.

One guess remains, in PyTorch: 5 s after a death, daemon threads that have never used the backend do not count.

A C or C++ rank counts as blocked if it has one thread and no callback thread. Beside any other thread the receive still waits, since [that may send](../deaths-that-cannot-show-sooner.md).

## Cost

A PyTorch job fails after 5 s instead of `silence` if a rank has called `os._exit`, all others are blocked, and the next message is a daemon thread's first call.

## Test

`Deadlock.*` in tests/sim/groups, `groups/any-source-receive-misses-a-rank-that-has-gone`, and `test_a_receive_from_any_source_fails_once_nobody_is_left_to_send`.

## Tried and failed

Dropped on paper: a short `timeout_after_death`, which fails a server whose other workers are still computing.
