# A receiver's overflow was taken for a policer

## Found by

The tester of the record.

## How it showed

27 workers sent bursts to one receiver that was slower than its link. In 13 rounds of 24, one of them took 1.5 to 2.5
times as long as the rest, and ended with a policer's limit (`sharing/incast-straggler-is-held-for-a-policer`).

## Cause

Delay is measured to the kernel's arrival stamp, so the wait in the receiver's socket is no queue to the sender. When
that socket overflowed, the loss came with no queue, and slowing down seemed to cure it.

## Fix

The receiver reads its socket's count of drops every 20 ms, and sends it in an Overflows frame once it is not zero. When
the count changes, a sender forgets any policer's limit, and ignores the loss of what it has sent so far. The script
then had no late burst in 42 rounds, and the worst took 1.0 times the median.

## Cost

One system call every 20 ms while data arrives, and a few bytes in each Ack after the first overflow. A flow behind a
real policer measures it again after each overflow at its receiver.

## Test

`ReceiverOverflow.HoldsNoWorkerOfAnIncastForAPolicer`. Without the frame, its workers deliver between 2 and 13 MB, and
with it 5 to 8.

## Tried and failed

Telling a policer from a bad cable by slowing down did not help here. An overflow ends by itself, which looks like a
cure.
