# Saved arrivals hid a hung commit

## Found by

The tester of the [arrivals](restored-history-vouched-for-other-bytes.md), which had caused it.

## How it showed

The write of a receiver's commit hung while its disk still served other files. As long as messages kept coming, both ends stayed `flowing` and
nothing was acknowledged (`durable/arrivals-hide-a-hung-commit`).

## Cause

The two state files shared one clock, which each save of the arrivals restarted.

## Fix

Each file's write is timed by itself.

## Cost

None.

## Test

`Waits.ForAHungCommitEndThoughArrivalsAreSaved`, which failed before.

## Tried and failed

Nothing.
