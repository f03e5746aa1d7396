# A wait behind a hook's callback ignored its timeout

## Found by

A reading of the code.

## How it showed

`work.wait(timeout)` lasted as long as a callback that a DDP hook had attached to the work's future.

## Cause

Those callbacks run on the model's own thread, and the wait for them followed PyTorch's, with no limit.

## Fix

Both share the caller's limit. A callback that has not ended keeps its place, so a later wait, or the end of `backward()`, still waits for it.

## Cost

None.

## Test

`test_a_wait_behind_a_hooks_callback_keeps_its_timeout`.

## Tried and failed

Nothing.
