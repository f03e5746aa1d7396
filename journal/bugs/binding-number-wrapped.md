# The number of a binding could wrap

## Found by

The tester of streams.

## How it showed

By reading the code. With 65,536 waiting streams it would wrap in some hours, and the receiver would then refuse every
Offer.

## Cause

One counter of 32 bits served a whole flow, and was compared as a plain number.

## Fix

Each slot has its own, and they are compared modulo 2^32.

## Cost

None.

## Test

`Binding.FollowsItsPredecessorWhenItsNumberWraps`.

## Tried and failed

Nothing.
