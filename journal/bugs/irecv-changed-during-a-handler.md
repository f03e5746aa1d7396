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

The tester of the fixes showed that this missed receives which the backend settles unasked (`torch/irecv-still-changes-during-a-handler`): a dropped one, one with a future, and a non-contiguous one at any
later collective. Each of those steps is now put off until the detour ends. A staged message that has come before the handler is written before it.

A callback on the receive's future is the program's own reader of that message, like a thread that waits for it. So it still runs during a handler, which may need its answer to a peer.

[A collective that has stalled](../detours-for-collectives.md) followed later.

## Cost

Each `irecv` enters a list. A message that comes during a handler is copied once. If its sender freezes half way, the program stands still until that fails the group.

## Test

`test_a_posted_receive_leaves_its_tensor_alone_during_a_handler` and the four tests after it in tests/system/torch/test_held_signals.py.

## Tried and failed

Receiving into a copy, once the program had a handler, passed the test and was undone. The tester of the fixes showed wrong data with no signal at all
(`torch/unused-handler-gives-irecv-wrong-data`): copies were written back after a later blocking receive, and into the tensor's later `data`.

Two more were dropped on paper. Copies for collectives too would make a second call on the same memory block, which hangs programs that Gloo runs. Giving the storage a snapshot during the handler would
lose other threads' writes, and leave NumPy's views dangling.
