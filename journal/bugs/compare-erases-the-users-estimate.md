# `compare` replaced the user's estimate.json

## Found by

The tester of the operator's tools.

## How it showed

`lab/compare-erases-the-users-estimate`: `compare --out .` removed a file of that name, and exited 0. In a folder that held an earlier run, `sim`, `run` and `report`
likewise replaced a `host.json`, `report.html` or the like that the user had added since.

## Cause

It was taken for an earlier result by its name.

## Fix

The file is replaced only if writing its figures again gives just the same text. Anything else is refused before a folder is cleared. A run's results must begin as all four releases begin them.

## Cost

None.

## Test

`test_only_an_earlier_estimate_is_replaced` and its neighbour in `tests/system/cli/test_compare.py`.

## Tried and failed

Nothing.
