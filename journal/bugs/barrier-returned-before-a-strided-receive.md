# A barrier returned before a strided receive was in place

## Found by

`test_results_that_go_through_a_copy_keep_the_order_of_calls`, once, on a busy machine. No release had the fault.

## Cause

To spare each barrier a scan of all pending messages, the callback thread notes each message that ends. A barrier attached a notice of its own, so as to end after those.
If it had ended before its caller got that far, the notice ran at once, and the barrier missed a receive whose notice was still queued.

## Fix

A barrier that has ended waits for the callbacks that are due, by `Operation::await_due_callbacks`, and only then looks at the noted messages.

## Cost

A lock and a comparison for each barrier beside pending messages. It waits only if a notice is queued.

## Test

`test_a_barrier_puts_earlier_messages_in_place` failed in two runs of three before, and passed six of six after.

## Tried and failed

Scanning the messages only if the barrier has ended already was not built. That is the usual case on the last rank to arrive, so its barriers would have taken quadratic time again.
