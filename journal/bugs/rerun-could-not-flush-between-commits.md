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
messages that lead up to it without a gap are known to be the receiver's too. The receiver keeps the ends of later messages in memory until they are acknowledged.
After a restart it finds them among its [saved arrivals](restored-history-vouched-for-other-bytes.md).

## Cost

An optional field in the Answer, and 48 bytes at the receiver for each message between its commit and its acknowledgement. A place between two commits still
cannot be checked if the sender has not saved it and the receiver has forgotten it: after the sender's state is lost, or both ends die before an acknowledgement, if
the receiver has handed over more than 4,096 messages since.

## Test

`FlushBetweenCommits.*`, of which the first two failed before.

## Tried and failed

Two designs were dropped. Saving every message's end at the receiver would push commits out of the promised 8,192. Trusting the sender's history without a common place
would acknowledge bytes that a restored receiver lacks.

Keeping those ends only in memory failed once the receiver had restarted too (`durable/flush-in-an-unacknowledged-batch-fails`,
`durable/acknowledged-step-cannot-be-flushed-again`). The receiver's identity and epochs are no link to the sender's history, since a branch that was dropped at a rollback has the same ones.
