# A changed help text silenced the alert after an upgrade

## Found by

The tester of the operator's tools: `status/old-status-file-silences-the-hang-alert`.

## How it showed

Beside one file of release 0.4, no new job had the series of its waits.

## Cause

node_exporter keeps the first help text of a metric, and drops the series of files that give another.

## Fix

The text is that of 0.4 again.

## Cost

A help text can never be improved.

## Test

`Textfile.KeepsItsHelpTexts` and the script.
