# A collective moves to other memory when a handler is due

This describes release 0.6. [It has been replaced since](putting-handlers-off.md).

[Holding handlers](holding-handlers.md) left one wrong answer. A handler waited for a stalled sum for 5 s and then ran, and the tensor changed under it if the late rank came just then.
No length of wait can be right, since the late rank may need the handler. So the call has to go on somewhere else.

## Options

| Design | Cost without a signal | Verdict |
| --- | --- | --- |
| Stage every asynchronous call while a handler exists | 28% to 92% of a sum of 25 MB, in a prototype. Lightning always sets handlers. | Rejected. It also fails for a handler that is set after the call, and makes two calls on one tensor block. |
| Pause the call during the handler | None | Release 0.3 did, and [hung](bugs/handler-sees-half-a-sum.md) when a handler met the other ranks. |
| Begin each call with a barrier, and touch no tensor before it | A crossing of the network for each call | Not built. It alone would show every tensor wholly old or wholly new. But all ranks must take part, so programs without handlers would pay too. |
| Give the tensor's storage a snapshot | None | Not built. NumPy's views would still change, and other threads' writes would be lost. |
| Move the call to copies, in the core, when a handler is due | None | Chosen |

A move rewrites the addresses in the plans, in the queued messages and in the posted buffers, on every shard. Inputs move too, since a handler that swaps averaged weights in would otherwise spoil the other ranks' sums.
All of a group's collectives move at once, because one's output may be the next one's input.

## When to move

A sum that is moved half way would be stable, but half summed. So a call that can end is waited for, and that needs evidence in place of a timer. Only the negative is needed: a call that every rank has made simply ends.
A missing signature shows that a neighbour is late. Further away, the inquiry that names late ranks before a timeout shows it.

A sum writes only final results, so a late rank means an untouched tensor. Other shards may fill a posted buffer between the answer and the move. The move sees that, and is undone.

Two times remain, and neither decides whether a call's tensor changes. No copy is made in the first 0.1 s, so that ranks which call a moment apart all see the result. And a callback that is already running gets 5 s.
That wait cannot be endless, since the callback may need a lock, such as `logging`'s, that the interrupted thread holds.

A collective stays in its copy until it ends. Bringing it back after each handler would cost two copies for each signal, and a sampling profiler would then stop the program. A receive comes back at once, which costs nothing.

## What stays

| One program | Its twin | What happens |
| --- | --- | --- |
| A thread waits for the work, and the handler reads the tensor. | The handler joins that thread. | The thread's wait brings the result in. Holding it back would hang the twin for good. |
| A callback has run for 5 s and still writes the tensor. | It waits for a lock that the interrupted thread holds. | The handler runs. |
| The handler reads the tensor, and a callback is attached. | The handler waits for an `Event` that the callback sets. | The callback is put off. The twin must wait for the future. |
| The handler reads, makes a barrier, and reads again. | It makes the barrier to complete earlier sums. | The result stays out. A handler that swaps weights around its barrier would otherwise [undo the sum](bugs/handler-with-a-barrier-undoes-a-sum.md). |

A gather that a late rank holds up has taken the early ranks' blocks already, and a handler sees those. Only the opening barrier or staging could hide them.

## What it costs

No call copies anything unless a signal comes. `bench/training/under_handler.py` ran with two ranks of four cores each, on an otherwise idle machine, by turns with release 0.5.
The table has the median and the range of five runs, in ms.

| With a handler set | Shared memory, 0.5 | Now | UDP, 0.5 | Now |
| --- | --- | --- | --- | --- |
| FSDP, width 128 | 15.1 (14.4 to 16.0) | 13.9 (13.8 to 15.9) | 17.7 (16.3 to 17.8) | 17.2 (16.1 to 18.2) |
| FSDP, width 1,024 | 88.6 (81.3 to 97.2) | 84.7 (77.2 to 91.9) | 95.5 (86.5 to 102.9) | 99.9 (85.5 to 104.6) |
| A sum of 25 MB | 4.9 (4.7 to 5.1) | 5.0 (4.8 to 5.7) | 9.2 (8.0 to 10.7) | 8.6 (7.9 to 10.4) |
| A sum of 16 bytes | 0.076 (0.062 to 0.078) | 0.077 (0.066 to 0.085) | 0.154 (0.154 to 0.156) | 0.157 (0.155 to 0.162) |

The wide FSDP over UDP was 4.6% slower there, within the noise. So it ran 40 more times on each side, four jobs at a time: 122.1 ms against 125.2 ms in the mean, or 2.5% slower, with a standard error of 1.5%.

The hope was for less code. The waits and the counting of progress went, but the move needs a function in each layer from the plan down to the streams, and the library and the bindings grew by about 500 lines for it.

## A main thread that only waits

Only the main thread may wrap a handler. If another thread joins the group, it leaves that as a pending call, but a wait runs handlers before pending calls. So the first handler ran unwrapped, and saw half a sum.

| Option | Why not |
| --- | --- |
| Wrap at `import torch` | It changes programs that never use the backend, and a worker thread may be the one to import. |
| Wake the main thread with a signal of our own | A lock's wait then runs pending calls, but `sleep` and `select` do not. |
| Stage every call until the handlers are wrapped | Such a program would pay 28% to 92% for ever. |
| **Hold from within the handler** | Chosen. The pending call runs before the handler's first instruction, and knows the frame by its argument. A thread ends the hold once that frame has left the stack. A tracer did so for a while, but a handler that started a debugger displaced it, so that the hold never ended, and it hid the handler from a running debugger. |

## Wrong guesses

- The first plan returned the inputs with the outputs. That writes to memory which the program has lent only for reading.
- Copying a receive's whole stand-in back would overwrite what a handler has put into the tensor, or what the program has put there since it withdrew the receive. So receives keep their own `redirect`, which copies nothing.
- Joining all stretches of memory that touch would let one bucket's wait bring its neighbours in. But a plan joins the blocks of one call, so those must be joined.
- A shard's direct call can overtake the buffers that were posted to it, which still have their old addresses. Each now has a number, and the move hands the missing ones over itself.
