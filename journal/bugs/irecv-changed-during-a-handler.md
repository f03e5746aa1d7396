# A posted `irecv` changed its tensor during a signal handler

## Found by

A reading of the code.

## How it showed

A message arrived while a handler read the tensor.

## Cause

A receive may never end, so handlers do not wait for it.

## Fix

Before a handler runs, each posted receive that has matched no message gets other memory, by `Operation::redirect`. One that has matched is waited for, as a collective is.
After the handler, each gets its tensor back, or its message is copied there. A wait for it, or a call on the same memory, does that sooner, in the order of the calls.
So no copy outlives a handler, and a program that gets no signal runs as before.

Some cases are **still open**. A receive that was dropped, or whose tensor is not contiguous, can be written back during the handler (`torch/irecv-still-changes-during-a-handler`).
A receive's future must complete although a handler runs, since the handler may wait for its callback.
And a collective that has stalled for 5 s must go on, since the handler may wait for the late rank. Its partial sums are in the tensor by then, so a detour has no right value to show.
Only a copy that is made before every asynchronous call would have one, and [that was built and dropped](handler-sees-half-a-sum.md#tried-and-failed).

## Cost

Each `irecv` enters a list. A message that comes during a handler is copied once. If its sender freezes half way, the program stands still until that fails the group.

## Test

`test_a_posted_receive_leaves_its_tensor_alone_during_a_handler` and `test_receives_keep_their_order_and_memory_across_handlers`. `test_a_stalled_sum_leaves_its_tensor_alone_during_a_handler` is expected to fail.

## Tried and failed

Receiving into a copy, once the program had a handler, passed the test and was undone. The tester of the fixes showed wrong data with no signal at all
(`torch/unused-handler-gives-irecv-wrong-data`): copies were written back after a later blocking receive, and into the tensor's later `data`.

Two more were dropped on paper. Copies for collectives too would make a second call on the same memory block, which hangs programs that Gloo runs. Giving the storage a snapshot during the handler would
lose other threads' writes, and leave NumPy's views dangling.
