# A rerun could not flush between two of its receiver's commits

## Found by

The tester of the core.

## How it showed

A receiver committed in batches, and its sender flushed by the clock. After a kill, the rerun's flush fell within an old batch, and both ends failed with `aborted`
(`durable/rerun-cannot-flush-between-commits`, `durable/watched-flush-fails-a-slow-rerun`).

## Cause

Only a place that the receiver remembered could be acknowledged, and it remembers only commits.

## Fix

The sender's own history has every message up to its last acknowledgement. The Answer gives the receiver's commit there. If the history has that very place, the
messages that lead up to it without a gap are known to be the receiver's too.

That fails if the sender has lost its state, or never heard of the commit. So a receiver also saves the ends of the messages within each commit, in `MessageEnds`. Release 0.3 saved every arrival,
and [guessed from those](restored-history-vouched-for-other-bytes.md) whether a state led to a cursor. Here the link runs the other way: an end counts only if the file goes on to a place that the receiver knows for its own.

## Cost

An optional field in the Answer. A commit of several messages makes a second sync, beside the first, and does not wait for it. `recv` makes none.

## Test

`FlushBetweenCommits.*` and `WatchBetweenCommits.*`. `Backups.InAnyMix*` takes the file of ends from another backup than the rest.

## Tried and failed

Two designs were dropped. Saving every message's end at the receiver would push commits out of the promised 8,192. Trusting the sender's history without a common place
would acknowledge bytes that a restored receiver lacks.

Keeping those ends only in memory failed once the receiver had restarted too (`durable/flush-in-an-unacknowledged-batch-fails`,
`durable/acknowledged-step-cannot-be-flushed-again`). The receiver's identity and epochs are no link to the sender's history, since a branch that was dropped at a rollback has the same ones.

The file of ends was at first read with the endpoint locked, after the other file. Its tester showed that a slow disk then froze every stream
(`durable/opening-a-receiver-freezes-the-endpoint-on-a-slow-disk`). Both files are now read ahead, side by side.
