# A posted `irecv` changed its tensor during a signal handler

## Found by

A reading of the code.

## How it showed

A message arrived while a handler read the tensor.

## Cause

A receive may never end, so handlers do not wait for it.

## Fix

Once the program has a handler, an `irecv` goes into a copy. That is written back as soon as no handler runs, or when the program waits for it.

A collective that has stalled for 5 s is **still open**. The late rank may be waiting for the handler, so that must run. And the handler may wait for the late rank, so the collective must run too.

## Cost

One copy of each such message.

## Test

`test_a_posted_receive_leaves_its_tensor_alone_during_a_handler`. `test_a_stalled_sum_leaves_its_tensor_alone_during_a_handler` is expected to fail.

## Tried and failed

Both of these were dropped on paper. Copies for collectives too would make a second call on the same memory block, which hangs programs that Gloo runs. Giving the storage a snapshot during the handler would
lose other threads' writes, and leave NumPy's views dangling.
