# An empty message hid the sender's history

## Found by

The tester of the core.

## How it showed

A sender was killed before it heard that an empty message, or the end, was committed. Its rerun could not flush between earlier commits, and
failed with `aborted` at every try (`durable/empty-message-hides-the-senders-history`).

## Cause

The [check between commits](rerun-could-not-flush-between-commits.md) needs a place that both ends remember. The receiver chooses that by its
bytes, so it named a commit that the sender had never saved. Two more places took equal bytes for the same place. A receiver named no commit to
a sender that had only empty messages acknowledged. And a rerun left an empty message after its saved cursor out of its history, so the gap cut off all before it.

## Fix

A later commit with the very bytes of the sender's saved cursor stands for that cursor. The other two compare whole places.

## Cost

None.

## Test

`FlushBeforeAnEmptyMessage.*`, which all failed before.

## Tried and failed

Nothing.
