# The group asks for a device's data piece by piece

Jobs that train across sites run on GPUs, and DDP, FSDP and torchft make their own calls, so they could not use a backend that took only CPU tensors.
The aim was Gloo's interface with the CPU's bits, no link to CUDA, and a sum within 1.3 times the CPU's when copies are as slow as the link.

## Where to cut

| Design | Verdict |
| --- | --- |
| Copy all, call, and copy back, as Gloo does | Not built. With two ranks and such copies, it takes three times as long. |
| Make a call of the group for each piece | Not built. The order of a sum depends on the call's size, so the bits would differ. A rank with a CPU tensor could not take part, and a failure could leave some pieces in effect. |
| Copy each tensor from front to back, and let the group see how far that has come | Not built. A ring reads its blocks out of order, and finishes them out of order. On paper it takes twice the CPU's time. |
| **The group names each chunk that it will read, and each that is final** | Chosen. The plan is untouched. The core gains one more thing that a step can wait for. |

A staged send is announced at once, so that its order, and what a change does to it, need no new rule. It cannot bring its data along, so a small one takes a round trip more.

## Who waits

Gloo makes its side streams wait for the caller's, tells the allocator of them, and leaves the last copies to the caller's stream.
Here a thread polls the caller's event, and launches copies only once that has passed, with at most 8 MB in flight. A call ends when its copies have.

- A stream that hangs blocks no other group, and the call meets its timeout. After an abort, no copy is left that could write to the tensor later.
- No stream needs ordering, and the allocator needs no record, since the tensors are kept until then.
- The cost is that the host waits for the last piece, and that a small call has several changes of thread.

Futures still name their device, since their callbacks launch work of their own. A DDP hook's callbacks run on a thread of ours, which takes the hook's stream.
Hints wait for an event too, or a pass would stop counting as computing when the host had queued it.

## Faults that a review found

| Fault | Cure |
| --- | --- |
| A hook's callback on a message's future ran on a stream of PyTorch's pool, and the future that it gave DDP knew no device. DDP used gradients that were not yet averaged. | That future names the device, and the callback takes the hook's stream. |
| A receive gave its receipt before its stream had reached it. An abort, as every change makes, then lost a message whose send had succeeded, and a hung stream met no timeout. | The receipt waits for the stream, so the usual rules for timeouts, changes and aborts hold. Waiting for such messages within each change would have left aborts and timeouts open. |
| The thread went on copying while `exit()` unloaded PyTorch's kernels. | It stops first. |
| A sum that was queued behind the measurement of a rate had asked for no data, so it counted as safe from a signal handler. What the handler then wrote to the tensor entered the sum on every rank. | A hold first loads every input. |
| A handler's kernels were still in its stream when it returned, and the held result was stored before they ran. A snapshot then had the sum, and a restore overwrote it. | The end of a hold waits for the current stream. |

## Measured

`bench/collective/staged_sum.py --mbit 500` gives the median of three sums on the tests' device over that on the CPU, by turns.

| Ranks | 4 MB | 8 MB | 16 MB | 25 MB | 64 MB |
| --- | --- | --- | --- | --- | --- |
| 4, on a busy machine | 1.01 | | | 1.15 | 1.09 |
| 2, on a busy machine, whose CPU sums were 10% to 40% slow | 1.57 | | | 1.32 | 1.04 |
| 2, with up to four batches | 1.56 | 1.29 | 1.16 | 1.14 | 1.13 |
| The same again, under the new law | 1.50 | 1.25 | 1.12 | 1.17 | 1.16 |

I first took the order of the copies for the cause of the 1.5. No order helps. A plan reduces a batch of up to 32 MB before it gathers any, so two ranks have no result for half of the call, and then need the whole time to store them.
So sums between two ranks now have up to four batches, of at least 4 MB and 16 hops. Ranks must agree on that, so it holds on the CPU too.

In `simulated_group`, from 1 to 200 Gbit/s and with loss or jitter, that changed a CPU sum of 8 to 100 MB by -3% to +0.5%. With four ranks on each of two hosts, it ranged from -15% on fast, quiet paths to +14% with jitter, so those keep their plan.
Long paths keep theirs, since a small batch would leave the link idle. Real copies are tens of times faster than such a link.
