# A collective that only one rank started in a callback timed out

## Found by

The tester of the clients. Release 0.2 and Gloo run this program.

## How it showed

Rank 0 made a sum in a callback and waited for it. Rank 1 made the same sum directly. Both waited for the timeout
(`clients/torch-collective-in-one-ranks-callback-times-out`).

## Cause

Callbacks' collectives have a sequence of their own, and [were paired only with each other](torch-callbacks-pair-wrong-collectives.md).

## Fix

Each round of the `Sequencer` now also says which call a rank's whole program is blocked on (`Blocked`). That is known only if Python has
one thread, and that waits with no limit for the call, or for a callback that waits for it.

If the ranks with a callback's collective are blocked on that, and the rest on a call that those have not made, with no other callback
pending, then no rank can ever make another call. If the first have also made no call since attaching, each rank's calls have one order,
whatever the timing, and the collective goes into the program's sequence. Any backend would pair them so. If they have made one, the group fails at once.

## Cost

Such a pairing takes about 0.1 s. Each endless wait takes one more lock. A program whose ranks make the two calls in opposite orders now gets what it
would get without callbacks: an error only if the calls differ. Threads that C++ code starts are not counted.

## Test

In tests/torch/test_pairing.py, `test_a_call_in_one_ranks_callback_is_paired_if_that_rank_waits_for_it` and
`test_a_callbacks_call_that_has_no_certain_place_fails_at_once`. `test_a_callbacks_call_waits_for_a_thread_that_may_attach_its_counterpart`
guards the count of threads.

## Tried and failed

With a second thread or a pending callback, no pairing is sound, and no early error either. Take a rank that is blocked in a plain call
while its peer is in a callback's. In one right program those two calls belong together. In another, its thread or callback makes the
counterpart a minute later, and the plain call belongs to the peer's next. Until then the two look the same, so such programs still fail at the timeout.
