# With `enable_reconfigure`, a handle could name a useless address, and `new_group` raised

## Found by

The tester of the clients.

## How it showed

`_reconfigure` timed out if the first NIC was dead, or if the store's name led to loopback on its own host (`torch/reconfigure-needs-the-first-nic`, `torch/reconfigurable-rank-listens-on-loopback`).
`new_group` raised before the first list (`torch/new-group-fails-before-the-first-reconfigure`).

## Cause

Such a rank meets no other at its start. It took its first address unchecked, and its stand-in group of one was asked about the job's ranks.

## Fix

A handle lists all NICs. A rank that reaches a named store over loopback takes the address of its default route, or else any other. The stand-in knows of no loss.

## Cost

Such a rank listens beyond loopback although its job may be on one host.

## Test

Those scripts, and `test_a_spares_own_history_gives_an_excluded_rank_no_quorum` for `new_group`.

## Tried and failed

Nothing.
