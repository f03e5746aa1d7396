# A collective that went on in a copy lost an early block

## Found by

The tester of the clients, with a fuzzer of slow signal handlers. No release had it.

## How it showed

A handler ran for over 0.2 s while a gather, all-gather, all-to-all, scatter or broadcast waited for a late rank. The call succeeded, but an
early peer's block kept the buffer's old contents (`torch/torch-slow-handler-loses-a-block-of-a-gather`).

## Cause

To save a copy, a hold left buffers posted once as many bytes had arrived as they had room for. But a message that is whole before its buffer
is posted stays in the stream until it is taken. It then went to the caller's buffer, and the stale copy was written over it.

## Fix

A hold withdraws every buffer of the caller's.

## Cost

A block that has arrived while its collective waits for a late rank may be copied twice more, if a thread waits that runs signal handlers.

## Test

`Holding.LosesNoBlockThatHadArrivedBeforeTheCall` in tests/unit/collective/holds_test.cpp.

## Tried and failed

Nothing.
