# A posted `irecv` changed its tensor during a signal handler

## Found by

A reading of the code.

## How it showed

A message arrived while a handler read the tensor.

## Cause

A receive may never end, so handlers do not wait for it.

## Fix

None. This is **still open**.

A collective that has stalled for 5 s is **still open**. The late rank may be waiting for the handler, so that must run. And the handler may wait for the late rank, so the collective must run too.

## Cost

None.

## Test

`test_a_posted_receive_leaves_its_tensor_alone_during_a_handler` and `test_a_stalled_sum_leaves_its_tensor_alone_during_a_handler` are expected to fail.

## Tried and failed

Receiving into a copy, once the program had a handler, passed the test and was undone. The tester of the fixes showed wrong data with no signal at all
(`torch/unused-handler-gives-irecv-wrong-data`): copies were written back after a later blocking receive, and into the tensor's later `data`. Another try must stage
all receives, write them back in order, and keep an alias of each tensor.

Two more were dropped on paper. Copies for collectives too would make a second call on the same memory block, which hangs programs that Gloo runs. Giving the storage a snapshot during the handler would
lose other threads' writes, and leave NumPy's views dangling.
