# `await_due_callbacks` missed a collective's callback

## Found by

A tester of groups.

## How it showed

The call returned before the callback of an earlier collective had run, if that stood behind another's slow callback.

## Cause

A collective's callbacks are listed only once those of the one before it have run, and the call waited only for what was listed.

## Fix

It also waits until the last ended collective of each open group is done.

## Test

`Callbacks.ThatAreDueIncludeThoseBehindAnEarlierCollectives` and `groups/await-due-callbacks-misses-a-collectives-callback`.
