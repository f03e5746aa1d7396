# A slow store aborted a rank at its exit

## Found by

The tester of clients, twice by chance: `torch/torch-slow-store-aborts-a-rank-at-its-exit`.

## How it showed

A rank that had succeeded died of SIGABRT if the store's host was paused, and answered while Python ended.

## Cause

The backend's helper threads ask the store, and the exit waits only 2 s for them. An ending Python unwinds a thread that comes back for the GIL, which PyTorch's bindings turn into `std::terminate`.

## Fix

From the exit on, a helper that is terminated with no exception sleeps until the process ends, as Python 3.14 makes every thread do.
So does any thread in a call of the backend's module. The tester of this change found that a daemon thread which read the statistics
aborted its rank in the same way (`torch/torch-exit-beside-a-reader-of-statistics-aborts`).

## Cost

None.

## Test

`test_a_store_that_answers_while_python_ends_aborts_nothing`, which failed before, both during a join and after it, and
`test_a_daemon_thread_that_reads_statistics_aborts_no_exit`.

## Tried and failed

Waiting for the store without a limit would keep a rank from exiting while its store is frozen, which Gloo does not do.
