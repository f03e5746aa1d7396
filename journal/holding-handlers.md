# Handlers are held for unfinished collectives

The guide promises that a signal handler may save a checkpoint. One that ran between the waits for two asynchronous sums saved the second half summed.
[Hiding the writes](bugs/handler-sees-half-a-sum.md) had failed before, so the handler has to wait. The last two of these were built.

| Design | Verdict |
| --- | --- |
| Replace the handlers at each asynchronous call, and restore them afterwards | It needs the GIL and system calls for every call, and `getsignal` would show the replacement. |
| Hold a handler until no collective is unfinished | A pipelined program always has one, and starves it. The handler's own collectives would also move among the program's, on some ranks only. |
| Wait for a second, then let the program go on, but not past its next collective | A tester broke it in four ways, below. |
| Wait for the collectives where the signal came, until they stall | Chosen. The handler keeps the place that it has with Gloo, and nothing starves. |

Each handler is wrapped once, through the module `signal`, which hides the wrapper. So calls pay nothing.

Letting the program go on was meant to cover a second wait that stalls. It moved the handler, and that was the mistake.

- Inside the next collective, the handler swapped a tensor's memory that the call had taken already (`torch/held-handler-that-swaps-weights-loses-a-sum`).
- A receive overtook the handler's sum (`torch/held-handlers-sum-deadlocks-with-a-receive`).
- The program's own messages counted as progress for ever (`torch/handler-never-runs-beside-a-standing-collective`).
- Waking the main thread took a real-time signal, whose handler Lightning removed (`torch/reminder-kills-a-second-lightning-fit`).

## What cannot be had

Two programs look alike to the backend. Both have a sum that waits for a late rank, and a signal. In one the handler saves the tensor, and must not run.
In the other it sets the flag for which the program is polling, and must. A handler therefore runs after 5 s in which no data has moved,
with a warning. If the late rank comes just then, the tensor changes under it.

A fixed 5 s failed `torch/torch-second-handler-sees-tensors-change`, whose peer is 7 s late for every sum. So the length of the wait in which the signal came is added.
That at most doubles a delay which the handler has had already. A rank that is much later than before still tears the checkpoint.

Release 0.3 stopped the operation for the length of the handler, and [that hung or spoiled other programs](handlers-and-pairing.md).

## Watching what a handler reads

The two programs do differ in whether the handler touches the tensor, and a `TorchFunctionMode` around the handler can see that. Two such modes were built as prototypes, and run on real processes.
Each handler reads a tensor of ones twice, beside a stalled sum.

| At a read of the tensor | The last of three ranks comes between the reads | The late one of two ranks first needs the handler's barrier |
| --- | --- | --- |
| Nothing, as today | **1, then 3** | 1, then 1 |
| Wait for the sum | 3, then 3 | **Both ranks time out** |
| Read a copy that was made as the handler began | 1, then 1 | 1, then 1 |

Waiting fails a right program, and a likely one: a distributed checkpoint, for a signal that reached one rank before its sum and another after it. A limit on that wait only moves the 5 s.

The copy passes both. It held no partial sums, with three ranks or five, so an earlier belief that it would was wrong for a rank that is merely late. But `state_dict()` reads by views, and a mode cannot tell
whether a view will be read or written. A handler that loads or swaps weights would write to the copy, and lose that silently, which is worse. Nor does a mode see NumPy's views or other threads. So it was not kept.

What is left to try is to give the collective other memory, as [a receive gets](bugs/irecv-changed-during-a-handler.md). [That was built later](detours-for-collectives.md).
