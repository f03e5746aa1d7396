# An old or unrelated group failed a new one

## Found by

The testers of the connectors and of a user's work.

## How it showed

After an abort, `new_group` named a dead rank of the old job (`torch/torch-aborted-group-haunts-its-successor`). A
side group was checked against the default group's ranks (`torch/side-group-is-checked-against-the-default-one`).

## Cause

Lookups took any backend of a name that PyTorch reuses, and every group without global ranks was taken for the default
one.

## Fix

A lookup starts from the group object, which PyTorch must still know, and gives only its backend. A side group neither
consults nor replaces the default group's state.

## Cost

None.

## Test

`test_an_aborted_group_*` and `test_a_side_group_*` in tests/system/torch/test_like_gloo.py.

## Tried and failed

Nothing.
