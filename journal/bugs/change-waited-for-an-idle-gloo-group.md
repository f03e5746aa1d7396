# A change without a fault waited for a rank in a Gloo group

## Found by

A reading of the code.

## How it showed

The waiting rank was excluded after the whole timeout.

## Cause

Only disconnecting ends a wait in Gloo. That would cut running calls short, and Gloo does not tell whether there are any.

## Fix

The backend counts Gloo's collectives as they are dispatched, and disconnects a group that has been idle for 2 s.

Nothing shows the end of Gloo's `isend` or `irecv`, nor whether another thread is between two calls. Those cases are **still open**.

## Cost

Each of Gloo's collectives gets a callback, and every send and receive passes one more kernel of PyTorch's dispatcher.

## Test

`test_a_change_without_a_fault_ends_a_wait_in_an_idle_gloo_subgroup` and `test_a_change_without_a_fault_spares_the_others_messages_in_a_gloo_subgroup`.

## Tried and failed

Dropped on paper: weak references to Gloo's works. PyTorch's put off the destructor, so a dropped receive would stay posted.
