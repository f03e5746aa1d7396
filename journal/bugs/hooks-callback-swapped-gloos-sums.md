# A hook's callback swapped its sum in a Gloo group with the hook's

This page describes release 0.5. [Other rules have replaced its fix](../callbacks-of-hooks.md#without-clocks).

## Found by

The tester of the clients.

## How it showed

About 40% of the sums were wrong, with no error (`torch/hooks-callback-swaps-sums-in-a-gloo-group`). Release 0.4 did not have it.

## Cause

A callback stopped only before this backend's collectives.

## Fix

It stops before any collective on CPUs.

Its messages race with the hook's in the same way, as in 0.4 (`torch/hooks-callback-takes-the-next-hooks-message`). That is **still open**.

## Cost

Such calls no longer overlap the backward pass.

They have no labels, so a race that the order does not prevent is **still open**, as it is with Gloo. That takes a hook that waits for them, or stands still, on only some ranks.

## Test

`test_a_callbacks_sum_in_a_gloo_group_follows_the_backward_pass` and the two tests after it, of which the last is expected to fail.

## Tried and failed

Stopping before a message whose peer and tag a backward pass had used passed that script, and was undone. Each rank guessed alone, so the tester of the fixes showed a new wrong answer under `Join`
(`torch/rank-without-inputs-swaps-a-hooks-messages`) and a deadlock (`torch/warm-up-deadlocks-a-hook-with-messages`).

Stopping before all messages was dropped on paper. It would hang a job whose hook on one rank receives what a callback on another sends.
