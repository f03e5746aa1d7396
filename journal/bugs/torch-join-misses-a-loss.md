# `new_group` missed the loss of a rank

## Found by

The tester of the clients.

## How it showed

It waited for ever if the frozen rank held the store (`torch/torch-new-group-waits-for-a-frozen-stores-host`). After a kill late in
the call it waited for the silence, and blamed a firewall (`torch/torch-death-inside-new-group-blames-a-firewall`).

## Cause

The default group was asked about losses only between calls of the store. Such a call can block, and so can the first barrier.

## Fix

Those steps run on a thread of their own, while the caller watches the default group, the timeout and signals.

## Cost

A join starts up to four short threads, and reports a loss half a second later, since that rank may have finished.

## Test

`test_a_loss_ends_every_step_of_a_new_group` in tests/system/torch/test_failures.py.

## Tried and failed

Nothing.
