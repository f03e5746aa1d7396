# A rank that restarted while joining was reported as a second process

## Found by

A tester, as a lead.

## How it showed

A rank was killed after all had met in the store, and was started again. The others said that two processes claimed that rank.

## Cause

The store cannot show whether the first claimant lives, and the error named only one of the two causes.

## Fix

It names both, as the groups' own error does. The join must still fail, since the key was agreed with the first process.

## Cost

None.

## Test

`test_a_rank_that_restarts_too_late_to_join_is_named_as_restarted` in tests/system/torch/test_joining.py.

## Tried and failed

Nothing.
