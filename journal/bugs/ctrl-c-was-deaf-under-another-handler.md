# Ctrl-C ended no wait under `asyncio.run`

## Found by

The tester of PyTorch.

## How it showed

Any number of Ctrl-Cs left a collective waiting until its timeout, in PyTorch and in Python (`torch/ctrl-c-is-deaf-inside-asyncio-run`).

## Cause

A wait took SIGINT only if it had Python's default handler.

## Fix

A second SIGINT ends the wait under any handler. It must come at least 0.2 s after the first, since a launcher may pass on a signal that the
rank has had too.

## Cost

A program whose handler only sets a flag loses its group at a second Ctrl-C within one wait.

## Test

The tests with `second_ctrl_c` in their names.

## Tried and failed

Nothing.
