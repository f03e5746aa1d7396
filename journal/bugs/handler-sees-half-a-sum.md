# A signal handler saw half-reduced tensors

## Found by

The tester of the connectors.

## How it showed

A handler that saved a checkpoint saved weights of which 35% were reduced
(`connectors/torch-handler-sees-half-reduced-weights`). Python's groups did the same.

A handler that began while the collective waited for a late rank saw the buffer change under it. With three or more ranks it
also found partial sums there.

## Cause

Every handler ran every 50 ms of a wait, while the collective wrote to the tensor. Reductions kept their partial sums in the
caller's buffer.

## Fix

Both bindings wait through one `SignalGate`. While data moves, and for a second after, only Ctrl-C with the default handler
gets through. A stalled operation is held while handlers run: its buffers are withdrawn from the streams, and the scheduler
stands still. Partial sums stay in the library's memory. A hold can leave a peer with half of a sum, so the held rank says so
four times a second, and that peer's gate stays shut.

A handler that calls or waits for the same group ends the hold. One that waits for another group, with no limit and for more than
a second, lends it, and goes on only once the operation has ended or has stalled again.

Progress was at first counted for the whole group, so another thread's traffic kept a stalled receive's handlers back for ever
(`clients/python-other-threads-traffic-holds-signals-back`). A receive now counts only its own, and a collective no message's.

A rank that freezes in the middle of a transfer still leaves part of a result, since a job must be able to stop then.

## Cost

A handler can wait as long as a collective's data takes to move, and the other ranks wait for a handler as for a slow rank. A
stalled wait on the main thread takes the endpoint's lock twice more every 50 ms. Python cannot say whether a signal is pending,
so every such slice takes a hold.

## Test

The tests with `handler` in their names, in tests/python/test_signals.py and tests/torch/test_interrupts.py.

## Tried and failed

Working on a copy would need no hold, but nearly every PyTorch job has a handler (for `SIGCHLD`), and would pay two copies for
each collective.
