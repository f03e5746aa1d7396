# PowerSGD paired the wrong collectives

## Found by

The tester of the connectors.

## How it showed

DDP with PowerSGD and several buckets left different gradients on the ranks in 48 of 48 steps
(`connectors/torch-powersgd-pairs-wrong-collectives`).

## Cause

Callbacks started collectives while `backward()` started others, and they were numbered as they came. A callback also
runs at once if its future is done, so not even its thread is the same on all ranks.

## Fix

The backend wraps `Future.then` and `add_done_callback`, and so knows which callback is running. Callbacks' collectives
go through a second group, in the order in which the callbacks were attached. That is the order in which they would run
if every future were done already.

A callback whose future may never end (a message's, the program's own, or after a minute another group's) is not waited
for. So each callback's collective also gathers a mark from every rank, and raises unless they agree. A mark has the
callback's name and the number of callbacks that it overtook.

A chain of callbacks in another group, each of which attaches the next, is waited for only once, for 5 s.

## Cost

A process group whose callbacks start collectives has twice the streams and heartbeats. PowerSGD's buckets compress one
after another. A collective in a callback no longer pairs with one outside any callback on another rank. Callbacks that
are attached in C++ are not seen, and are ordered as with Gloo. Each collective in a callback adds a small all-gather.

## Test

tests/torch/test_callbacks.py: `test_powersgd_*`, `test_callbacks_collectives_are_paired_alike` and the last three.

## Tried and failed

Keeping one sequence, as C++ groups do, holds the program's later collectives until each callback has returned. A Python
callback may wait for one of those, which works with Gloo. Numbering by the completing thread misses callbacks that run
at once. At first only the overtaken callback raised. A later tester showed that a wrong sum had succeeded by then, and
that ranks which overtook alike failed for nothing.
