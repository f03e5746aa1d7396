# A glance at a spare receive counted as waiting for it

## Found by

The tester of the groups' fixes. No release had it.

## How it showed

A job that looked at a stop message once a second failed at the timeout, if it trained on another group. Workers that looked
after each step were taken for stuck, so the first one's exit failed the rest.

## Cause

Any time between two polls counted, unless an operation of the same group had ended. A recent poll or a callback counted as
being unable to send.

## Fix

Only polls within 250 ms of each other count, while no operation of the process ends. Only a thread that has been in a wait
for that long makes its rank stuck.

## Cost

A program that polls more rarely than that has no timeout, as before.

## Test

`Attention.*` in tests/unit/collective/attention_test.cpp.

## Tried and failed

Nothing.
