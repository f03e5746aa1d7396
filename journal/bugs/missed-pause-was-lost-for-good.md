# One late slice left a burst in the low class for good

## Found by

The tester of the NCCL plugins.

## How it showed

An iteration had a small burst and a large one. After the pause between them had been missed once, the whole small burst went in the low class in every iteration.

## Cause

The policy kept only the pauses that every iteration so far had had. The two bursts then shared one head, which was longer than the first.

## Fix

A pause ends a burst if at least half of the last 16 iterations had it.

## Cost

None was measured. The tests of sharing pass unchanged.

## Test

`Heads.OutlastAPauseThatIsMissedNowAndThen`, and `nccl/one-late-slice-leaves-a-burst-in-the-low-class`.

## Tried and failed

The tester tried the last iteration's pauses alone, which leaves one burst late. The first fix found heads anew only after two iterations of equal
length, so a job whose count of slices alternates kept an early mistake (`nccl/early-late-slice-leaves-a-varying-burst-in-the-low-class`).
