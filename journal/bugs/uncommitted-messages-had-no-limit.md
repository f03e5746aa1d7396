# A durable sender's uncommitted messages had no limit

## Found by

The tester of known bugs that had no test.

## How it showed

A sender with a `queue_limit` of 16 MB held 1 GB, since its receiver committed only the end
(`durable/uncommitted-messages-exhaust-the-senders-memory`).

## Cause

A message stopped counting once it was handed over, although it is kept until its commit.

## Fix

`uncommitted_limit` bounds those. It is a second limit, since a receiver may rightly commit once in a burst that is many times the queue.
The stall names the option.

## Cost

A program whose receiver commits less often than the default allows must raise it.

## Test

`MutualWaits.DurableSenderHasNoRoom*`.
