# After one survivor was late, `_reconfigure` never succeeded again

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

Every later try had "no quorum" (`torch/reconfigure-never-recovers-from-a-late-survivor`).

## Cause

The punctual rank began the last group's vote at once, and that can be taken only once.

## Fix

The listed ranks first meet in the new group, and vote only then.

## Cost

One more small sum in each call.

## Test

`test_reconfiguring_may_be_tried_again_after_a_survivor_was_late`, which needs PyTorch 2.14.

## Tried and failed

Nothing.
