# Barriers with different labels succeeded under loss

## Found by

The tester of the clients.

## How it showed

12 of 800 succeeded (`groups/barriers-with-different-labels-succeed`).

## Cause

A barrier sends its tokens without waiting for signatures, which only the ring's neighbours exchange.

## Fix

Each token of a barrier carries the call's signature.

## Cost

About 120 bytes for each such token.

## Test

`ClosingBarrier.PassesOnNoRankIfALabelDiffers`.

## Tried and failed

Waiting for the signatures was not built. It costs a crossing, and makes a barrier need a rank that has passed it.
