# A blocking receive deadlocked Python 3.11

## Found by

A reading of other projects' reports.

## How it showed

The whole process hung, if other threads made garbage with a `threading.local` (`bindings/receive-deadlocks-python-3.11`).

## Cause

The wait asked twice a second whether another thread could still send, by `sys._current_frames()`. Python 3.11 holds the lock of all threads while that allocates, and a collection then takes it again.

## Fix

The wait reads the ids from the interpreter's list of thread states, which allocates nothing.

## Cost

A thread of a C library that keeps a state, but runs no Python code, now counts as one that may send. That can only make a receive wait longer.

## Test

`test_a_wait_for_a_message_asks_for_no_threads_frames`.

## Tried and failed

Deleting the question, with the search for deadlocks, would save about 330 lines. But the manual promises that a receive from any source fails within a second once every remaining rank is blocked,
and without `timeout_after_death` that would become five minutes, or thirty in PyTorch after a rank has left. A change of membership also needs the search to know when a rank may stop answering requests. So it stays.
