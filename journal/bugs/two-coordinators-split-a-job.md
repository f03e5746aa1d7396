# Two coordinators can split a job

This is not fixed.

## Found by

An audit of the tests that were changed when [the vote left `reconfigure`](../who-goes-on.md).

## How it shows

After a partition, a coordinator on each side gives its side a list. Both sides go on, and train apart.

## Why it stays

A rank gets a list without some members, and cannot reach those. In one history their hosts have vanished, and the one coordinator has rightly told the survivors to go on. In the other they are cut off, and have a second coordinator.
The rank's calls and packets are the same in both. A majority would tell them apart only by refusing the first for every minority, which stranded the only copy of the weights (`torch/coordinator-cannot-reconfigure-a-survivor`).
PyTorch gives the duty to the coordinator, and torchft's holds a quorum.

## Test

`test_two_coordinators_cannot_reconfigure_both_sides` has the two earlier demands as expected failures: halves, and a rank that was left out with a spare.
`test_a_rank_that_was_left_out_can_neither_reach_nor_disturb_those_that_went_on` holds what remains: no sum mixes the sides, even under one uuid, and no list on one side harms the other.
