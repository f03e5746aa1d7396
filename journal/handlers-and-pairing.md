# Signal handlers run after a wait, and collectives pair by their calls

Release 0.3 had two wrong answers in PyTorch, and both came from doing more than Gloo does.

- It ran signal handlers inside stalled waits, and held the operation's buffers meanwhile. A handler between the two waits of a
  `batch_isend_irecv` still saw half a message.
- It reordered the collectives of callbacks, after a vote in a second group. Ranks that meant one callback for different sums got each other's data.

All figures are of two ranks on four cores of a machine with a load of about 50, so small differences mean nothing.

## Handlers

Only Ctrl-C now ends a wait. That deleted the holds, their shadow copies and the gate, and with them the copies that every blocking call made once a handler existed.

| A blocking sum of 128 MB, one run each | No handler | With a handler |
| --- | --- | --- |
| 0.3 | 31 ms | 169 ms |
| Now | 36 ms | 31 ms |

A batch is one `Work`, through PyTorch's coalescing. That has a trap: after an exception inside a batch, PyTorch leaves the group in its collecting
state, in which `all_reduce` returns without doing anything. A shim ends that state.

A handler that raises leaves a PyTorch group usable, as with Gloo. The first version did the same for Python's groups by leaving the signal pending. But their
wrappers run no handler on return, so the handler came only some statements later, perhaps outside the caller's `try`. They therefore run it before they return, and
abort if it raises, as before.

## Pairing

Each collective's signature has a label, which PyTorch sets to the callback that made the call. Only the first of these was built.

| Rule | Verdict |
| --- | --- |
| Labels must be equal: the function, and how often it has been attached | Chosen. A program whose ranks differ fails in its first step, and a race fails whenever the orders differ. |
| Compare lines only if a call comes from the backend's thread | It misses two attachments of one function, and whether it checks depends on timing. |
| Fail only if the peer's callback is pending here too | It accepts more of Gloo's programs, but misses a callback that another thread has yet to attach. |
| Count the earlier callbacks that are still pending | One function that serves two groups would fail by chance. |

Counting all attachments of a function in the process was wrong twice. Ranks may use it in groups that they do not share, so a group counts its own futures apart.
And the random programs showed that an attachment inside a callback races with the program's own, so it is numbered within its parent.
A tester then swapped sums through two functions with one decorator, and through one function on different futures. So decorators are unwrapped, and the label names the future's collective.

PowerSGD races by design, so inside a DDP hook a callback runs in place until it is known to start no collective. Doing so for all of `backward()`
was rejected, since a pipeline's last stage could then wait for a sum that needs its own gradients.

History alone failed a hook that clips by a shared norm in every fifth step. So a callback also stays in place if its code names a collective. A miss still fails
by the labels, and a false find only costs overlap. Matching every name against every object took `torch.gather` beside `dist.get_world_size` for a collective, so chains of attributes are followed.
Putting off all callbacks until the last bucket would need no search. It was not tried, since a hook that waits for a work counts on its callbacks having run.

Waiting in place also moved signal handlers between the buckets, where a handler's sum failed the job. They are now held from that wait until `backward()` returns.

| Median step, 8 buckets, three alternating runs | 0.3 | Now |
| --- | --- | --- |
| PowerSGD | 100, 101, 99 ms | 87, 117, 93 ms |
| `fp16_compress_hook` | 71, 66, 73 ms | 69, 82, 66 ms |

That is over shared memory. On a real network PowerSGD loses its overlap with the backward pass, which was not measured.

C++'s `on_done` keeps its place in the order. That place is taken at the call of `on_done`, whatever the timing, so nothing is guessed. Without it, a
later call that reads the callback's results would silently run first. The signature now says whether a callback made the call, so ranks that differ fail.

## Exits

The backend needs the exit status, so that a failed rank does not wait for its collectives. It used to replace `SystemExit.code` and `os._exit`.
It now only watches: `sys.monitoring` shows the `SystemExit` that leaves the outermost frame, and a profile function sees a worker's return code. Python 3.11
has no monitors, so a script there that exits with an error status waits for a collective that has a callback. The outermost frame's last instruction
cannot tell `sys.exit(0)` from `sys.exit(1)`, and a bounded wait would lose a last callback's work.

The first version kept a frame in a local variable. That cycle kept the endpoint and its port after `destroy_process_group`, which two tests showed.

## A record of hangs

A rank already asked who was late shortly before its timeout. It now also asks after 30 s and at each doubling, and logs the answer.
