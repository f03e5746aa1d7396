# PowerSGD paired the wrong collectives

## Found by

The tester of the connectors.

## How it showed

DDP with PowerSGD and several buckets left different gradients on the ranks in 48 of 48 steps
(`torch/torch-powersgd-pairs-wrong-collectives`).

## Cause

Callbacks started collectives while `backward()` started others, and they were numbered as they came. A callback also
runs at once if its future is done, so not even its thread is the same on all ranks.

## Fix

The backend wraps `Future.then` and `add_done_callback`, and so knows which callback is running. Callbacks' collectives
go through a second group, in the order in which the callbacks were attached. That is the order in which they would run
if every future were done already.

Another rank may make the same call outside any callback, and this rank's next call would be paired with it. So a callback's
collective is queued, with the program's later calls behind it, while the ranks gather where they stand (`Sequencer`). Such a
program then fails, and gets no wrong sum. A rank that has no such call is summoned to the gathering after 10 ms. Later calls pass
if the other ranks may need them to reach [the same callback](torch-callbacks-swap-sums.md).

PyTorch runs the callbacks of a future depth first, unless the future was done already. A callback that needs its turn
therefore has the earlier ones that are stuck behind it run on another thread.

A callback whose future may never end (a message's, the program's own, or after a minute another group's) is not waited
for. If the ranks then name different callbacks, each checks that it has passed none of those, before any data moves.

A chain of callbacks in another group, each of which attaches the next, is waited for only once, for 5 s.

## Cost

A process group whose callbacks start collectives has twice the streams and heartbeats. PowerSGD's buckets compress one
after another. Each collective in a callback first takes a small all-gather, or two if the ranks' code differs, and they move
their data one at a time. A collective in a callback is [never paired with one outside any](torch-callback-on-one-rank.md).
An invalid call from a callback raises when it is waited for. Callbacks that are attached in C++ are
not seen, and are ordered as with Gloo. So are those that run out of turn on ranks whose code differs.

## Test

tests/system/torch/test_callbacks.py and test_pairing.py. The latter has the later finds: `torch/torch-branching-callbacks-pair-wrongly`,
`torch-pending-callback-hides-a-wrong-pairing` and
`torch-spare-receives-callback-fails-a-right-program`.

## Tried and failed

Keeping one sequence, as C++ groups do, holds the program's later collectives until each callback has returned. A Python
callback may wait for one of those, which works with Gloo. Numbering by the completing thread misses callbacks that run
at once. At first only the overtaken callback raised, by when a wrong sum had succeeded. Comparing how many callbacks each rank
had passed both missed a wrong pairing and refused a right one.

Moving a callback's collective to the program's group, once another rank was seen to have made a further call with no callback
pending, made the programs work that mix the two. But a rank cannot tell that call from one that its peer makes before a late callback.
It gave wrong sums in `torch/torch-late-callback-is-paired-with-a-plain-call`, `torch-spare-callback-hides-a-plain-call` and
`torch-threads-callback-is-paired-with-a-plain-call`. Rules on a callback's code, future and thread answer those, but not a rank that
attaches just after a call which its peer makes just after attaching. So it was taken out.

Always keeping later calls behind a callback's collective hung ranks that need them to reach theirs
(`torch/torch-early-callback-blocks-later-collectives`).
