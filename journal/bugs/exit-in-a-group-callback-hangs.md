# `exit()` in a callback hung on a global group

## Found by

The tester of the groups' fixes. No release had it.

## How it showed

The process never ended.

## Cause

The handlers of `exit()` no longer count as being in a callback, so the group's destructor waited for the callback that had
called it.

## Fix

The destructor does not wait on any thread that runs callbacks.

## Cost

None.

## Test

tests/reproducers/groups/exit-in-a-groups-callback-hangs.sh, which needs a process of its own.

## Tried and failed

Nothing.
