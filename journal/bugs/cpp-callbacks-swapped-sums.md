# Callbacks that C++ had attached could swap sums unnoticed

## Found by

A reading of the code.

## How it showed

A callback's sum came before a plain one on one rank, and after it on the other. Both gave wrong results, and the job went on.

## Cause

Only Python's attachments were labelled.

## Fix

The backend knows when it is completing a future, and when the program asked for that. A collective from there is labelled with the number of later calls that have overtaken it. Ranks with different orders therefore fail.

They fail at the second of the two calls, so the first can still be wrong. That is **still open**, and cannot be fixed from a backend. C++ attaches by an inline function of a final class, and runs the callback
at once if the future is done. That rank then makes what looks like a plain call, and so does the rank whose callback is still to come.

## Cost

None that was measured.

## Test

`test_ranks_fail_if_a_callback_from_cpp_came_in_different_orders`. `test_the_first_of_two_calls_that_a_callback_from_cpp_has_swapped_fails` is expected to fail.

## Tried and failed

Holding each later collective until the callbacks of earlier futures have run was built as a prototype, and run on two ranks.

| Program | Today | With the hold |
| --- | --- | --- |
| A callback sums 1, and a plain call sums 100. Only rank 0's future is done at the attachment. | Rank 1 gets 101, and then both fail. | 2 and 200 |
| Rank 0 starts two sums whose callbacks do nothing, and then sends what rank 1 needs before its own. | It ends. | Both time out. |

The second is DDP beside a pipeline, since DDP attaches from C++ to every bucket. At its second call, the rank that would hold sees the same in both programs: an unfinished future that C++ has asked for.
The other rank sees only plain calls. So a rule that stops the first result must hold or fail that call, and does so in the right program too.

Labelling every collective of a later callback was dropped on paper. It fails a right program whenever one rank's future was done already.
