# Short waits removed a receive's timeout

## Found by

The testers of the connectors and of a user's work.

## How it showed

After 200 waits of 5 ms, a plain wait ignored the timeout (`torch/polling-a-receive-removes-its-timeout`,
`torch/torch-short-waits-stretch-the-timeout`). A wait for its future never timed out.

## Cause

Each limited wait extended the timeout for good.

## Fix

A limited wait does not count toward the timeout, and a wait for the future does.

## Cost

None.

## Test

`test_short_waits_do_not_stretch_the_timeout` in tests/system/torch/test_like_gloo.py.

## Tried and failed

Nothing.
