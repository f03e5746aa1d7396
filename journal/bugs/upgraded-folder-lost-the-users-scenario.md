# A run folder of an earlier release lost the user's scenario

## Found by

The tester of the operator's tools: `lab/upgraded-folder-loses-the-users-scenario.py`.

## How it showed

A run of another file replaced a `scenario.toml` that the user had edited in a run folder of 0.2.

## Cause

That release did not record what it had written, so every such file was taken for its copy.

## Fix

The file is kept as `earlier-scenario.toml`.

## Cost

One more file in such a folder.

## Test

`RecordTest.ARunKeepsTheScenarioOfAnEarlierRelease`.

## Tried and failed

Refusing the folder would stop everybody who plays an edited scenario into an old folder.
Keeping only a file that differs lost it after a replay (`lab/replay-in-an-upgraded-folder-loses-the-scenario.py`).
