# A reopened sender's flush took a keepalive for an answer

## Found by

The tester of the core.

## How it showed

The receiver had lost its state, and could not save a new one. The sender's flush of what an earlier run had delivered returned true
(`durable/flush-succeeds-beside-a-wiped-receiver-that-cannot-save`).

## Cause

The flush asked only whether a receiver had been heard. It also succeeded at a receiver whose Answer showed other bytes at that place.

## Fix

It needs a receiver that has shown the same digest, at that place or a later one. Without that the flush fails at the timeout.
The first fix asked only that the Answer did not contradict the cursor, and its tester passed that with a receiver that had no commit there.

## Cost

A reopened sender's flush now fails at the timeout if no receiver can show that digest, although an earlier run may have delivered those bytes.

## Test

`ReopenedFlush.*`.
