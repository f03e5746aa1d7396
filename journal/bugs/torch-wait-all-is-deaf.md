# `wait_all` ignored the timeout and Ctrl-C

## Found by

The tester of the clients.

## How it showed

A wait for the futures of receives hung (`torch/torch-wait-all-ignores-timeout-and-ctrl-c`).

## Cause

A collected future kept one source at most, and none for a message, so its wait was PyTorch's bare one.

## Fix

It keeps all its sources, and waits for each in the backend's own way.

## Cost

None.

## Test

`test_ctrl_c_ends_pytorch_s_own_waits_after_an_event_loop` in tests/system/torch/test_interrupts.py.

## Tried and failed

Nothing.
