# Built libraries loaded code from the current folder

## Found by

The tester of the operator's tools.

## How it showed

A `libisal.so.2` in the current folder was run: `bindings/build-folder-loads-libraries-from-current-folder`.

## Cause

CMake pads a run path with empty entries, to leave room for the installed one. An empty entry is the current folder.

## Fix

The library, the plugin and the Python module are built with their installed run paths.

## Cost

None.

## Test

`transfer.build-folder-loads-libraries-from-current-folder`, which failed before.

## Tried and failed

Nothing.
