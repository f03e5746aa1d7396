# A rank's `_exit()` failed a send that it had received

## Found by

The independent check, which then excused it. The tester of connectors wrote the script.

## How it showed

Under 10% loss, 8 of 80 sends failed although the peer had received them, and had then called `_exit()`
(`nccl/nccl-quick-exit-fails-last-send`).

## Cause

A receive was done once its acknowledgement had left. If that packet was lost, no process was left to repeat it.

## Fix

The sender answers each acknowledgement with a receipt, on the urgent stream that watches the peer. A receive is done
once its receipt has come, or the sender is gone. `accept` waits in the same way, since `connect` needs an
acknowledgement too. A closing receiver no longer lingers once it has all its receipts.

## Cost

Each receive is done one round trip later, and costs a small packet each way. If a sender calls `_exit()` and its last
receipt is lost, that receive succeeds only when the death is noticed. Ranks of the earlier release are refused.

## Test

`QuickExit.AReceiverThatEndsWithoutExitHandlersDoesNotFailTheLastSend` and `Faults.AReceiveEndsWellIfItsSenderDiesBeforeTheReceipt`.
The independent check `nccl-exits` no longer excuses a failed send.

## Tried and failed

A limit on the wait for the receipt would bring the failure back for any longer cut.

A receive no longer waits if a later one is posted, which leaves `QuickExit.OpenBug*`. [Waiting always](../alternatives/every-receive-awaits-its-receipt.patch) mends that in two lines: it showed in 0 of 4 runs, against 4 of 4.
But every slice then takes three crossings. With the next receive posted, as in any ring, a slice took 17.4 and 17.5 ms to show over a link of 5 ms, against 5.9 and 6.0. Over loopback the rate did not change beyond its noise.
That would triple the network's part of every small collective, so it was undone. The failure that stays is visible, and needs both a lost packet and a rank that ends by `_exit()` with a receive unfinished.
