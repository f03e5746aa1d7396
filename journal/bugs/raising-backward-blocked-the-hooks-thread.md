# A `backward()` that raised left the hooks' thread blocked

## Found by

A reading of the code.

## How it showed

A callback that had stopped before its collective never ended, and kept its tensors.

## Cause

Only the end of a successful pass let it go on.

## Fix

A pass that raises makes its callbacks' collectives raise.

## Cost

None.

## Test

`test_callbacks_run_although_the_backward_pass_has_raised`.

## Tried and failed

Letting them communicate made them race with the program's next sum (`torch/raising-backward-makes-the-ranks-differ`).
