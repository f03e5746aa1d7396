# Gloo's `new_group` refused a rank that was back, and waited for a dead one

## Found by

The testers of the PyTorch fixes and of the clients.

## How it showed

A rank that had once been paused could come only 30 s late, and a killed one was reported only after that long. Under PyTorch 2.14, a change did not end the call at all
(`torch/shrink-expels-a-rank-in-a-gloo-new-group-under-2.14`).

## Cause

Every loss got the same 30 s. And 2.14 makes Gloo's backend in another function than the one that was looked for.

## Fix

A death or a departure ends the call at once. A silence from before the call does not count, since a failed group no longer listens. Both functions are known.

## Cost

A rank that was given up earlier and stays frozen now costs the call's timeout, as it does with Gloo alone.

## Test

`test_a_rank_that_was_paused_may_come_late_to_a_gloo_group`, and that script.

## Tried and failed

Nothing.
