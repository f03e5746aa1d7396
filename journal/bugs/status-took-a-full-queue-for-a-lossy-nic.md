# `status` took a full queue for a lossy NIC

## Found by

The tester of the operator's tools: `status/status-takes-a-full-queue-for-a-lossy-nic`. It may also explain the 0.5% that `status` once saw where no loss was injected.

## How it showed

Three senders overflowed a buffer of 2 ms, and the receiver's NIC was said to lose 8%.

## Cause

Any loss behind a queue of under half the budget counted as one without congestion. Most buffers are shorter than that.

## Fix

A cable loses packets independently, and a buffer overflows in bouts. Each flow counts the acks that report a loss in each span of 16. Its losses count only while the variance of that count is under 1.6 times that of independent losses.
That alone let 0.3% through in one run, of some 10%, so `status` also wants a third of a path's losses to count.

| Real sockets, at a load of up to 159 | Variance over that of independent losses |
| --- | --- |
| 1% or 8% of single packets dropped at random | 0.8 to 1.3 |
| 1% of whole GSO batches dropped at random, as only a virtual link does | 1.2 to 4.3 |
| Overflows of 0.3, 2 and 20 ms of buffer | 2.2 to 12 |

## Cost

A NIC that loses packets in bouts is not found, and the stated loss is a lower bound. A few operations for each ack, if there is a status folder.

## Test

`Nics.OnlyScatteredLoss*`, `VerdictSearchOfLoss.*` and the script.

## Tried and failed

Asking the control law for each loss's cause still gave 3.2%. On a noisy host it sees no queue at a third of an overflow's losses, since it allows for the noise.
Counting only what `LossCause` calls a cable's, or what a nearly empty path loses, gave 1.4% to 2.7% for three overflows under load, and missed two of three real faults.
The rate of loss does not rise with the measured queue either: a burst's first losses come before its first sample.
