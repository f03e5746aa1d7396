# A forked rank ended without finishing its collectives

## Found by

A tester, as a lead. The fixer of the groups reproduced it.

## How it showed

A rank that `multiprocessing` had started by `fork` or `forkserver` called `broadcast` with `async_op=True`, and returned. A late rank
got "rank 1 is dead or cut off" instead of the data. With `spawn`, it got the data. A child that a rank forks, such as a data loader's, did no harm.

## Cause

Such a worker ends with `os._exit()`, and most versions of Python run no exit handler before. Where they do, the backend left
unfinished collectives to a handler of the C library's `exit()`, which does not run either.

## Fix

A worker that joins a group wraps `os._exit`. If `multiprocessing` is the caller, the rank first leaves as a script does, and waits for
its collectives there and then. Any other call still ends the process at once.

## Cost

Such a worker's exit can now wait, as a script's does. In return the other ranks hear a goodbye, where they saw a death.

## Test

`test_a_forked_worker_leaves_as_a_script_does` in tests/system/torch/test_leaving.py.

## Tried and failed

Dropped on paper: `multiprocessing`'s finalizers. They run before the worker's other threads have ended, and are not told its status.
