# The hooks of two models deadlocked if the ranks ran them in different orders

This page describes release 0.5. [Other rules have replaced its fix](../callbacks-of-hooks.md#without-clocks).

## Found by

The tester of the clients.

## How it showed

Both waited until the timeout (`torch/hooks-of-two-models-deadlock-in-another-order`).

## Cause

At the end of `backward()`, one model's callbacks communicate before the next one's.

## Fix

A model whose callbacks share no group with another's stops waiting for its turn after 3 s, and never waits again.

## Cost

The first such step takes 3 s.

## Test

`test_two_models_may_share_a_backward_pass`.

## Tried and failed

Dropped on paper: releasing all models together, which makes those that share a group race.
