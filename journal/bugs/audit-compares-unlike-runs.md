# The audit and the report compared unlike runs

## Found by

The tester of the operator's tools.

## How it showed

A fair run kept promise 4 against a fair run with `--paths 1`. With two fair runs among its folders, `report` gave a saving
of 17% or 36% by their order.

## Cause

Only the scenario and the policies were compared, and the first of equal baselines won.

## Fix

A baseline must match in its fabric and in every option but the policy and the seed. `audit` refuses another, and `report`
leaves it out and breaks ties by the seed and the folder's name. The run of a job alone must match too.

## Cost

A comparison across options, which gave a verdict before, now gives none.

## Test

`test_a_fair_run_with_other_options_is_no_baseline` and `test_the_order_of_the_folders_does_not_choose_the_baseline` in
tests/unit/audit/test_audit_command.py.

## Tried and failed

Nothing.
