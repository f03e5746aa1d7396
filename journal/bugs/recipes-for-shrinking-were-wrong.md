# The recipes for shrinking were wrong

## Found by

The tester who did a user's work.

## How it showed

Survivors trained on with different weights (`torch/recipe-leaves-the-survivors-with-different-weights`), or died with a rank
(`torch/recipe-dies-with-a-rank-if-the-model-has-buffers`, `bindings/python-recipe-dies-with-a-rank-that-raises`).

## Cause

The new wrapper broadcast rank 0's weights before the pending step was applied. The forward pass and the constructor communicate, but stood
outside the `try`. The Python loop caught only `PeerSilentError`. No test ran the guide's text.

## Fix

The wrapper is built at the start of the next step, inside the `try`. An error that loses no rank is raised again. The Python loop catches
`ConnectionError` and `TimeoutError`.

## Cost

None.

## Test

tests/system/torch/test_guides.py runs the guide's text with a death at each point of a step, and compares the weights with those of one
process. tests/system/docs/test_snippets.py does so for the Python loop, and runs the guides' other code.

## Tried and failed

A recipe that repeated its step until it counted was right too. But a program that leaves its loop at the shrink then has a different number
of steps on each rank.
