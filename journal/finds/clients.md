# Faults of the clients and connectors

Each script exits 1 while its fault is there, 0 once it is gone, and 2 if it cannot be set up. With `CONTROL=1` it leaves
the trigger out and exits 0. Set `TAKETURNS` to the program in a whole build folder, and `TORCH_PYTHON` to a Python with
PyTorch, NumPy and the wheel. The scripts make their own namespaces. Where a section mentions Gloo, `BACKEND=gloo` runs the
same job on it. Causes are as of commit 1d80f44. Paths are under `bindings/` unless they begin with `src/`, and `csrc/` is
`bindings/torch/taketurns_torch/csrc/`.

## aio-calls-in-line-pass-a-seek.sh

WRONG DATA, B1, S5 and C13. It needs a seekable sender with several `aio.send` calls under way, and a restart.
After the sender's restart, 40 records arrived as 54, and both ends finished with no error, every time.

A seek request fails only the call at the head of the line (`in_order`, python/taketurns/aio.py:51). `asyncio.gather` passes
that error on at once, and the program answers with `seek()`. The calls that were still in line then find no request, and
queue their old records at the new place, where no digest covers them. When the seek goes backward instead, the receiver
commits wrong records, and both ends then fail with `diverged`. By reading, a waiting `aio.finish` ends the stream at the new
place, and Python's blocking `send` and `finish` have the same gap between two slices of their waits.
A call should fail with `SeekRequestedError` if any seek was requested or answered after it began.

## torch-polled-barrier-passes-earlier-results.sh

WRONG ANSWER, P5. It needs only plain use: two asynchronous collectives on tensors that are copied, because they are not
contiguous or are coalesced, and a barrier that is polled with `is_completed()`.
After 29 of 30 completed barriers, a tensor still held this rank's own values. It shows with PyTorch 2.7 and 2.13, and not
with Gloo. No callback is involved.

`Backlog::settle_finished` (csrc/backlog.cpp:24) skips the first work, which is not done, and spends some milliseconds copying
the second one back. Meanwhile the first and the barrier end, so the same pass settles the barrier, whose `finish()` makes
`is_completed()` true before the first work's copy has begun. A barrier's own `settle()` should first settle all earlier works.

## torch-pipeline-computes-on-unreceived-activations.sh

WRONG ANSWER, P1 and P2. It needs PyTorch 2.7 as `TORCH_PYTHON`, and only plain use of `torch.distributed.pipelining`.
A stage that passes an activation and then a small mask gave a wrong output in 20 of 20 steps, with no error. With the two
swapped, or with PyTorch 2.13, it gave none. Gloo times out on this job, so it fails visibly. A model with one tensor
between stages also got wrong gradients in some steps under `ScheduleInterleavedZeroBubble` on three ranks.

The root is in PyTorch 2.7, which waits only for `batch_isend_irecv(...).pop()` (pipelining/schedules.py:408), since NCCL gives
one work for a whole batch. This backend gives one for each message, and a small message ends before a large one that was
posted earlier, so the stage computes on a buffer that is still being filled. `batch_isend_irecv` gives one work for any
backend whose `supportsCoalescing()` is true, so `startCoalescing` and `endCoalescing` should cure it. Ending each peer's
messages in order would not do, since the interleaved schedules put several peers in one batch.

## torch-destroy-cuts-collectives-in-debug-mode.sh

WRONG ANSWER, P1 and P8. It needs PyTorch 2.7 as `TORCH_PYTHON`, and `TORCH_DISTRIBUTED_DEBUG=DETAIL`.
`destroy_process_group` returned with most of a tensor unreduced, and no error, every time. Gloo finishes the collective.
PyTorch 2.7's `ProcessGroupWrapper` does not seem to pass `shutdown()` on, so only `~Backend` runs, and that closes with no
grace (csrc/backend.cpp:36). The destructor should wait as `shutdown` does, without the GIL.

## torch-wrong-shapes-are-laid-out-flat.sh

WRONG ANSWER, P1. It needs a program's mistake that Gloo refuses: an output with the right number of elements but another
shape, such as the concatenation along dimension 1. The bytes are laid out flat, which cuts the rows apart.
`check_one_block_each` (csrc/collectives.cpp:40) compares only `numel()`, and the list forms compare only bytes.
`reduce_scatter_tensor` has the same gap. Flat outputs, stacked outputs and uneven lists must go on working.

## torch-coalesced-splits-differ-unnoticed.sh

WRONG ANSWER, P7. It needs ranks whose lists in `all_reduce_coalesced` differ, but have the same total size. Elements of
different tensors are summed, with no error. Gloo does the same, but P7 says that differing calls are errors.
`updated_together` (csrc/buffers.cpp:82) joins the tensors, and the call's signature holds only the total.

## torch-result-gives-unfinished-tensors.sh

WRONG ANSWER, P1. It needs a call of the deprecated `Work.result()` before the work is complete. Gloo raises, and this
backend returns the unreduced tensor (csrc/work.h:43). It should raise unless the work has succeeded.

## python-dtype-overrides-the-buffers-type.sh

WRONG ANSWER, C14. It needs a `dtype=` that contradicts the buffer's own type, such as `"float16"` for a `float32` array. Every
sum is nonsense, with no error. `type_of` (python/native/groups.cpp:102) never looks at the buffer when a name is given. It should
accept a name only for raw bytes, the same type, or 16-bit integers that stand for `bfloat16`.

## torch-sparse-sum-takes-the-waiters-autocast.sh

HEALTHY JOB FAILS, P3. It needs a sparse `all_reduce` of one 16-bit type under CPU autocast to the other. Nearly every call
fails. The waiting thread adds the entries up in its own modes (csrc/sparse.cpp:51). That is part of `settle()`, so moving
callbacks to other threads does not cure it. `write_back` should exclude the autocast keys.

## nccl-death-hides-behind-a-reused-port.sh

LATE ERROR, X4. It needs a kill, and another endpoint that takes the dead rank's port within 0.8 s, which a small
`TAKETURNS_PORTS` range makes certain. The peer then fails only after the whole `TAKETURNS_SILENCE`, instead of within 2 s.
The newcomer has another key and stays silent, so no "port unreachable" comes (nccl/peer_watch.cpp:59). By reading, groups
have the same gap. A proof of death that does not rest on the UDP port, as the ICMP rate limit also needs, would cure it.

## python-second-thread-hides-waiting-messages.sh

FALSE "NOTHING THERE", C1 and C5. It needs two threads. About 300 of 10,000 calls of `receive(timeout=0)` raised
`DeadlineError` although messages waited, since `lock_receiver` (python/native/streams.cpp:102) counts another thread's brief
call against the timeout. `try_receive` (:143) has the same gap, though it seldom shows here. `Selector.wait()` with no timeout
returned an empty list thousands of times while its ready watch was being replaced, since python/taketurns/selector.py:48 drops
stale tokens and does not wait again. No message is lost.

## torch-subgroup-reads-the-key-file-again.sh

HEALTHY JOB FAILS, P6. It needs a relative `TAKETURNS_KEY_FILE` and a `chdir`, or, by reading, a key file that is removed or
replaced while the job runs. `new_group` then fails, since each join reads the file again (torch/taketurns_torch/keys.py:17).
A subgroup that inherits the file should inherit the key that was read.
