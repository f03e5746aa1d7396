# A change did not wait for a callback's collective

## Found by

The tester of membership.

## How it showed

The manual's chain of two collectives aborted the group if a change followed it (`membership/change-does-not-wait-for-a-callbacks-collective`).

## Cause

A rank was ready once no call was held, although a place was still kept.

## Fix

It is ready only once no place is kept.

## Cost

None.

## Test

`Shrink.WaitsForACallbackThatMayYetStartACollective`.

## Tried and failed

Nothing.
