# An application's streams ignored two calls

## Found by

The tester of the core.

## How it showed

`set_split({-1, -1})` returned normally, and no split ever took effect.

## Cause

`set_split` and `hurry_commits` have empty defaults, and the wrappers that an application is given did not override them.

## Fix

The wrappers pass both on. The defaults remain, so a new wrapper could make the same mistake.

## Cost

None.

## Test

`endpoints/set-split-is-ignored`, which CI runs. `hurry_commits` has no test.

## Tried and failed

Nothing.
