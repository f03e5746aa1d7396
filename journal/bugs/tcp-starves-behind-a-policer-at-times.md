# TCP behind a policer starves in one run in four

## Found by

A run of the older scripts.

## How it showed

Beside a transfer behind a policer of 200 Mbit/s, kernel CUBIC got under 50 Mbit/s, and often nothing, in 4 of 13 runs (`timing/policer-is-flooded`).
At 8b59706 it did in 7 of 38.

## Cause

It is not traced.

## Fix

None. It is **still open**.

## Cost

None.

## Test

The script, which is expected to fail.

## Tried and failed

Without [the measured rate of the policer](share-was-taken-for-the-policers-rate.md), 7 of 30 runs failed.
