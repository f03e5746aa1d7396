# The audit judged a run by a scenario that was edited afterwards

## Found by

The tester of the operator's tools: `lab/audit-judges-a-run-by-an-edited-scenario`.

## How it showed

A user changed the rates in a run's `scenario.toml` to play a variant. The first run then broke promise 3, with no word of why.

## Cause

Nothing recorded which text had been played.

## Fix

`run.json` keeps its size and checksum. `audit` and `report` say so if the file no longer begins with it, also for the `--against` run (`lab/audit-trusts-an-edited-baseline`). Line ends, a byte order mark and added events do not count.

## Cost

An edited comment gives the warning too.

## Test

`test_a_scenario_that_was_edited_after_its_run_gets_a_warning`, which failed before.

## Tried and failed

Refusing the folder would also refuse an outage that a user has listed in the middle of the file, which worked in release 0.2. Allowing any text at the end let a key
change the last job (`lab/audit-trusts-a-key-added-to-a-runs-scenario`, by the tester of this change).
