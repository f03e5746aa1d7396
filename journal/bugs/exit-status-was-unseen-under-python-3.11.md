# A failed rank lingered under Python 3.11

## Found by

The tester of suspected faults.

## How it showed

After `sys.exit(1)`, a rank waited until the timeout for a collective that had a callback
(`torch/torch-failed-rank-lingers-under-python-3.11`).

## Cause

The status was seen only through `sys.monitoring`, which 3.11 lacks.

## Fix

Without a free monitor, the backend watches reads of `SystemExit.code` natively. One that happens outside all frames is the interpreter's
own, on its way out.

## Cost

There it replaces one slot of a built-in class, and under 3.11 the body of `sys.exit`.

## Test

`test_a_rank_that_fails_does_not_wait_for_its_collectives` in tests/system/torch/test_leaving.py, in the case that takes all monitors first.

## Tried and failed

Watching the class alone passed that test, but not the script. Under 3.11, `sys.exit` makes no instance unless something catches it, so
it is now made to. Replacing the name `sys.exit` would miss `sys.exit(main())`, which looks it up before the backend has loaded.
