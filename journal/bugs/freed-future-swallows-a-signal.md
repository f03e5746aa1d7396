# A handler's exit was lost when a future was freed

## Found by

A tester of the clients saw it once, in DDP with a `DataLoader`. A developer then sampled where handlers run.

## How it showed

A handler of SIGTERM called `sys.exit()`, Python printed "Exception ignored", and the job went on
(`torch/torch-dropped-future-swallows-an-exit`). With Gloo that script exits.

## Cause

Python runs a pending handler in the next Python code, and ignores its exception if that code is a weak reference's callback. The backend
kept its futures in a `WeakKeyDictionary`, whose callback is written in Python. So a signal was lost if it came during a long native
operation, and a future was freed next. `taketurns.aio` kept its streams and event loops in the same way.

## Fix

The tables are plain dictionaries of weak references, whose callback is the dictionary's own `pop`. That runs no Python code.

Python and PyTorch have such places of their own, with any backend. Of about 12,000 signals for two ranks of DDP with a Python communication hook, these were
handled where an exception is ignored:

| Place | Gloo | Taketurns, before |
| --- | --- | --- |
| `logging`'s hooks around the `DataLoader`'s `fork` | 25 | 24 |
| `__del__` of the loader's iterator and of its connections | 2 | 3 |
| Callbacks of weak dictionaries | 3 | 28 |

A handler that only sets a flag is safe from all of them.

## Cost

None.

## Test

`test_a_handler_s_exit_is_not_lost_as_a_future_is_freed` in tests/system/torch/test_interrupts.py, and
`test_a_handler_s_error_is_not_lost_as_a_stream_of_aio_is_freed` in tests/system/python/test_signals.py.
