# A pending call used memory that its tensor had given up

## Found by

The tester of the clients.

## How it showed

A rank set `tensor.data` to an empty tensor after `isend`, as pipelines do to drop an activation. Its peer received other tensors' memory, with
no error (`torch/torch-replaced-data-is-sent-after-it-is-freed`). It does with Gloo too.

## Cause

The call kept the tensor alive, but `.data =` and `set_()` give that another storage, and free the old one.

## Fix

The call keeps the storage too.

## Cost

That memory is freed only once the call is seen to have ended, by a wait, a poll or a wait for its future, or with the `Work`. Resizing the storage itself
during a call is still the program's error, as writing to it is.

## Test

`test_a_call_keeps_the_memory_of_a_tensor_that_is_given_other_data` in tests/system/torch/test_usage.py.

## Tried and failed

Keeping the storage as long as the `Work` held the memory of every finished call whose `Work` was kept (`torch/torch-finished-work-keeps-replaced-data`).
Releasing it in `wait()` missed polls and futures (`torch/torch-work-without-a-wait-keeps-replaced-data`). Releasing it in `Task::write_back` ran
finalizers on a Completer, where they could block the future (`torch/torch-finalizer-of-replaced-data-blocks-its-future`, `test_a_finalizer_of_replaced_data_*`). The tester of that change found it.

It is **still open** that a wait for a future that is already done frees nothing (`torch/torch-wait-for-a-done-future-keeps-replaced-data`), since `_awaiting_source` then skips the task.
