# Pickling, or an object that was never initialized, ended the process

## Found by

The tester of the connectors.

## How it showed

`pickle.dumps(key, 0)` aborted (`bindings/python-pickling-a-key-aborts`), and a method of `Sender.__new__(Sender)`
crashed.

## Cause

Old protocols make an instance of pybind11's base class, which throws through C. pybind11 also gives a method raw memory
if `__init__` has not run.

## Fix

`Key` has a `__reduce__` for every protocol. The other classes, and any uninitialized object, raise `TypeError`.

## Cost

None.

## Test

The last two tests of tests/system/python/test_wrong_types.py.

## Tried and failed

Nothing.
