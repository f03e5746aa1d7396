# A failed allocation left the counts of bytes in flight apart

## Found by

CI, under the address sanitizer.

## How it showed

`FailedAllocation.GivesTheRightAnswerOrItsCause/Udp` aborted on an assertion in `OutboundSession::reschedule`, in 109 of 889 runs on a busy machine.

## Cause

`LossRecovery` counted all bytes in flight, and the session counted the urgent ones and those on detours. Code that allocates ran between the two, and the
[record of arrivals](stream-failed-while-it-awaited-its-turn.md) added an allocation there on every session's first ack. The session then went on, to send its failed streams' last words.
Likewise a run's packets were all marked as settled before they were counted one by one, and a packet that followed a half-built batch could be appended to a record that was gone.

## Fix

`LossRecovery` keeps all three counts, and changes them with the record in one step that cannot throw.

## Cost

None is expected. Without an exception the same numbers result.

## Test

That test, unchanged: none of 267 runs failed afterwards. `Recovery.CountsMatchRecordsAfterAnException` and `Recovery.SendsAgainAfterAHalfBuiltBatchHasTimedOut` are deterministic.
A throwaway patch of the testbed also failed each of the core's allocations in turn, for urgent and bulk streams under up to 20% loss. It met the assertion on 3 seeds of 3 before, and nothing on 111 seeds after.

## Tried and failed

Nothing.
