# The NCCL plugin took a silence of zero, and called healthy peers dead

## Found by

The tester of the operator's tools.

## How it showed

With `TAKETURNS_SILENCE=0s`, a healthy job failed, and the message blamed a firewall (`nccl/nccl-accepts-a-silence-that-fails-healthy-jobs`).

## Cause

Groups check their silence, and the plugin did not.

## Fix

Zero is refused by name, as in groups. Any other time under 1 s counts as 1 s, with a warning.

## Cost

None.

## Test

`Settings.ASilenceOfZeroIsRefusedAndATinyOneFailsNothing`. The script had been failing for another reason, since its folder lacked the link to `lib`.

## Tried and failed

Nothing.
