# An old DDP wrapper ended the job after a shrink

## Found by

The tester of the clients.

## How it showed

The survivors raised "the process group has been destroyed" (`torch/recipe-dies-with-a-rank-if-the-model-is-compiled`).

## Cause

The dropped wrapper lived on in a cycle, and still expected gradients.

## Fix

After a change, a new wrapper removes the hooks of its module's old ones whose groups are gone.

## Cost

Each such wrapper looks through all of Python's objects once.

## Test

`test_a_wrapper_from_before_a_change_does_not_disturb_its_successor`.

## Tried and failed

Dropped on paper: collecting garbage in `shrink`, where the exception can still hold the wrapper.
