# One long gap between buckets slowed seven later bursts

## Found by

The tester of timing.

## How it showed

They took 2 to 3.6 times their share (`sharing/one-hiccup-slows-the-next-bursts`).

## Cause

The first bucket was thought to have slack for as long as the last gap, even when the next bucket had been queued.

## Fix

Slack ends when bytes beyond the pause are queued.

## Cost

None was seen. [The bound](../bound.md) has the figures of these fixes together.

## Test

`Overlap.EndsWhenTheNextBucketComesSoonerThanLastTime`.

## Tried and failed

Nothing.
