# A signal handler saw half-reduced tensors

## Found by

The tester of the connectors.

## How it showed

A handler that saved a checkpoint saved weights of which 35% were reduced
(`torch/torch-handler-sees-half-reduced-weights`). Python's groups did the same.

A handler that began while the collective waited for a late rank saw the buffer change under it. With three or more ranks it
also found partial sums there.

## Cause

Every handler ran every 50 ms of a wait, while the collective wrote to the tensor. Reductions kept their partial sums in the
caller's buffer.

## Fix

Both bindings wait through one `SignalGate`. While data moves, and for a second after, only Ctrl-C with the default handler
gets through. A stalled operation is held while handlers run: its buffers are withdrawn from the streams, and the scheduler
stands still. Partial sums stay in the library's memory. A hold that lasts 0.2 s is *diverted*: the operation goes on in a copy of
its buffers, and its results are copied back after the handler. A handler that makes a collective call in the same group, or waits
for the held operation, ends the hold.

PyTorch's blocking calls return to Python before they wait, and a handler could run there
(`torch/torch-signal-just-after-the-call-tears-a-checkpoint`). The backend now waits before it returns. Within `backward()` it
does not, since it would need the GIL for every bucket to find out.

Progress was at first counted for the whole group, so another thread's traffic kept a stalled receive's handlers back for ever
(`bindings/python-other-threads-traffic-holds-signals-back`). Counting only the
awaited operation let a handler in a send's wait see half a message (`torch/torch-handler-in-a-send-sees-half-a-message`). So what
counts is the data of the waiting thread's own operations in that group.

That script still fails when the send ends a moment before the receive: the handler then runs between the two waits, as it does with
Gloo. No wait can cure that. A signal may come at any instruction between them, where none of the library's code runs, and the program
may rightly compute there while the receive goes on. Only receiving every asynchronous message into private memory, and copying it in
`wait()`, would hide it. That doubles the memory and adds a copy for all programs, for a buffer that the program has lent out.

A hold that could not be diverted at first ended after 0.2 s, and the handler then saw the buffer change. Now one that finds an earlier
copy in use waits for that copy's operations, which cannot depend on later ones, and starts its own copy from their results. One that finds
no memory stands still and tries again, until the operation's timeout. [A handler may wait for a thread](handler-waits-for-a-thread.md).
In PyTorch, a call that is queued behind a callback's collective is kept from starting. That ended after 5 s, and tore a longer checkpoint
(`torch/torch-long-handler-sees-a-callbacks-sum`). It now lasts as long as the handler, and the group fails if that is its whole timeout.

A rank that freezes in the middle of a transfer still leaves part of a result, since a job must be able to stop then.

## Cost

A handler can wait as long as a collective's data takes to move. A long one costs a copy of the buffers, and their memory. A
stalled wait on the main thread takes the endpoint's lock twice more every 50 ms. Python cannot say whether a signal is pending,
so every such slice takes a hold.

## Test

The tests with `handler` in their names, in tests/system/python/test_signals.py and tests/system/torch/test_interrupts.py, and
`Holding.KeepsTheBuffersAlsoWhileAnEarlierCopyIsInUse`. The lack of memory has no test.

## Tried and failed

Keeping the operation still for the whole handler hung jobs whose handler waits for a late rank by another thread or a store
(`torch/torch-handler-that-joins-a-thread-hangs-the-job`), and any thread's call ended a receive's hold
(`torch/torch-other-threads-call-ends-a-handlers-hold`). Always working on a copy would need no hold, but nearly every PyTorch job has a handler (for `SIGCHLD`), and would pay two copies for
each collective.

Dropped on paper for the handler between two waits: prolonging the send's wait while the receive's data moves. Python cannot say whether a signal
is pending, so every program with a handler would lose the overlap of its receives with its computing. And a signal just after that wait, or
before it, would still find half a message.

Built and dropped for the same case: in a program with a handler, every asynchronous call of PyTorch's main thread worked on a copy, which `wait()`,
`is_completed()` or its future wrote back. The script then passed. But with sums of 64 MB on two ranks:

| | In place | On a copy |
| --- | --- | --- |
| Sums of ten that a handler saw torn, if the program only waits | 9 | 0 |
| The same, if it has asked for the future, as DDP's hooks do | 9 | 7 to 8 |
| An earlier sum's tensor after `barrier()` | Right | **Its old values** |
| CPU time for a sum | 21 ms | 71 ms |

The third row could be mended, and the second cannot. A future's callback must find the results, and may be what a running handler waits for. So they have
to be written while the main thread runs any code, a handler included.
