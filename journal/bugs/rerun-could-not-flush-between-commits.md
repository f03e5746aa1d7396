# A rerun could not flush between two of its receiver's commits

## Found by

The tester of the core.

## How it showed

A receiver committed in batches, and its sender flushed by the clock. After a kill, the rerun's flush fell within an old batch, and both ends failed with `aborted`
(`core/rerun-cannot-flush-between-commits`, `core/watched-flush-fails-a-slow-rerun`).

## Cause

Only a place that the receiver remembered could be acknowledged, and it remembers only commits.

## Fix

The sender's own history has every message up to its last acknowledgement. The Answer gives the receiver's commit there. If the history has that very place, the
messages that lead up to it without a gap are known to be the receiver's too. The receiver keeps the ends of later messages in memory until they are acknowledged.

## Cost

An optional field in the Answer, and 48 bytes at the receiver for each message between its commit and its acknowledgement. A place between two commits still
cannot be checked if the sender has not saved it and the receiver has forgotten it: after the sender's state is lost, or both ends die before an acknowledgement.

## Test

`FlushBetweenCommits.*`, of which the first two failed before.

## Tried and failed

Two designs were dropped. Saving every message's end at the receiver would push commits out of the promised 8,192. Trusting the sender's history without a common place
would acknowledge bytes that a restored receiver lacks.

So two cases are **still open**, both within a commit that the sender had not heard of when it was killed, and after the receiver has restarted too.
In one, no disk has the place (`core/flush-in-an-unacknowledged-batch-fails`). In the other an earlier rerun was acknowledged there, but nothing links the sender's
place to the receiver's next commit (`core/acknowledged-step-cannot-be-flushed-again`). The flush fails visibly, and a rerun that flushes only from that commit on resumes.
Each of these fixes was worked through and dropped:

- The receiver's identity and epochs are no such link. A branch that was dropped at a rollback has the same ones, with other bytes.
- The receiver's history can take a place between two commits only if all later ones are written again. A rerun that flushes each step would so wrap the file's ring.
- A second file of message ends, or the next commit in the sender's state, would work. Both change the state format, and the first doubles the syncs of a receiver that commits in batches.
