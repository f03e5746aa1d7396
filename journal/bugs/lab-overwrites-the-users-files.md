# The lab deleted or overwrote the user's files in `--out`

## Found by

The tester of the operator's tools.

## How it showed

`sim` deleted a user's `logs/worker-*.csv`, and a second run overwrote a `scenario.toml` that the first had only read:
`lab/sim-out-deletes-the-users-files` and `sim-out-overwrites-the-users-scenario`. It also destroyed a file named
like one of its own with `.new` added, and took no lock on the folder.

## Cause

Files were taken for the lab's by their names.

## Fix

A log must begin with the lab's header, and lie beside a `run.json`. That file records the checksum of the scenario that
the run wrote, and any other is refused. Drafts get a random name and are created exclusively. `sim` and `compare` lock
their folders as `run` does. A folder of an earlier release has no checksum, and its scenario is replaced as before.

## Cost

None.

## Test

Two tests in `tests/unit/lab/record_test.cpp` and one in `tests/system/cli`. The scripts and the last test failed before.

## Tried and failed

Nothing.
