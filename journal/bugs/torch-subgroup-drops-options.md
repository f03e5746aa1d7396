# A subgroup's options dropped the key file

## Found by

The tester of the connectors.

## How it showed

`Options(policy="fair")` lost the default group's key file and ports
(`torch/torch-subgroup-options-drop-inherited-ones`). A relative key file also failed `new_group` after a change of
folder (`torch/torch-subgroup-reads-the-key-file-again`).

## Cause

The join took one set of options or the other, and resolved the file's path each time.

## Fix

Each option that a subgroup does not name is inherited. A key file keeps its first path, and its key outlives it.

## Cost

None.

## Test

`test_a_subgroup_s_options_override_only_what_they_name` in tests/system/torch/test_joining.py.

## Tried and failed

Nothing.
