# A told rank never saw the second label

## Found by

The test of labels, on a busy machine.

## How it showed

Two ranks' labels differed, and one's error ended before it had named the other's.

## Cause

That rank heard of the failure before it got the call. A farewell holds 200 bytes, and the labels came after the call's description.

## Fix

The labels come first. Two that are both over 50 bytes long are still cut.

## Test

`Labels.ThatDifferAreBothNamedInAFarewell`.
