# A receive from any source missed a rank that had raised and left

## Found by

The tester of the clients.

## How it showed

A server waited for a message from any of two workers. One raised an exception and exited, and the other was waiting for the server. Both waited for
the whole timeout, though they raise in 2 s if that worker is killed (`torch/torch-any-source-recv-misses-a-rank-that-raised`).

## Cause

The ranks asked each other [who is stuck](ranks-seemed-stuck-that-could-send.md) only after a death. A rank that raises says goodbye.

## Fix

They also ask after a departure. Workers of healthy jobs leave all the time, so a rank then counts as stuck only by the rule for
streams that wait for each other: its other threads are idle, and it has no signal handler, pending callback or other endpoint.

The fault search then found that the error of such a receive named no rank that had left. It now names those beside the dead ones.

The checker found two faults in this. A callback on the group's own messages counted too, though it cannot run while all wait, and Python's groups attach
one to each (`bindings/python-any-source-receive-misses-a-rank-that-raised`). And in a program called `taketurns-demo`, every thread had a name like the library's,
and was passed over (`torch/torch-programs-name-hides-its-threads`). A thread with the program's name is now always the application's.

## Cost

Once a rank has left, one that has been blocked in such a receive for half a second looks at its threads, and asks the others, up to four times a second. Beside a progress
bar, a handler or a callback, the receive still fails only at the timeout.

## Test

`Departures.FailAReceiveFromAnybodyOnlyOnceNothingCouldSend`, `Departures.AreNamed*`, and `test_a_departure_fails_a_receive_from_any_source_only_if_nobody_can_send` in
tests/system/torch/test_leaving.py. `FaultSearch.EveryFaultShowsInTimeAndNamesItsRank` no longer leaves this case out.

## Tried and failed

Dropped on paper: treating a departure as a death. That would fail a healthy job whose next message comes from a timer, a handler or another group's callback.
Aborting the group when a script ends badly would fail ranks that do not need that one.
