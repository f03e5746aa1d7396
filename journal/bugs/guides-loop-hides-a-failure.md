# The guide's loops exited 0 after a failed transfer

## Found by

The tester of the operator's tools.

## How it showed

`transfer/guides-loop-succeeds-after-a-failed-transfer`: a script went on with a short file, even under `set -e`.

## Cause

The loops ended a failure with `break`, whose status is 0.

## Fix

They use `exit`.

## Cost

None.

## Test

That script, which runs the line from the guide.

## Tried and failed

Nothing.
