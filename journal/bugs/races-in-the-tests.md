# Races in the tests failed CI now and then

## Found by

A developer, who repeated the tests that run in real time on a crowded machine.

## How it showed

Each test below failed on rare runs of unchanged code.

## Cause and fix

| Test | Cause | Fix |
| --- | --- | --- |
| `Witness.SeesAnEndWhicheverSideDialled` | It could stop the dialler before that had read the proof. A close with unread bytes is a reset, which rightly shows nothing. | It waits until both sides are connected. |
| `test_a_callback_may_wait_for_a_slow_one_beyond_the_timeout` | If rank 1's future was already done, its slow callback ran at once, and its next call came after the timeout. | Both calls come before the callbacks. |
| Any job of `tests/system/torch` | Its store's port was free while PyTorch loaded, so the kernel could give it to another job. | The port stays bound. |
| The independent checks of lanes | Each start draws one lane with a chance of a third. If all of a receiver's did, the check failed for want of evidence. | It then plays up to three more rounds. |
| `TwoHosts.OnePathPassesAStrictReversePathFilter` | It could count the paths while the only one was set aside for a late ack. | It waits for a count above zero. |
| The independent check `full-speed` | It read the links of descriptors that the sender could close meanwhile. This one was found by reading. | It passes over those. |
| `test_a_handler_does_not_see_a_sum_that_is_under_way`, in Python and, by reading, in PyTorch | The signal could come between the call that began the operation and the wait, which is the known issue `handler-between-waits`. | It is sent only once the wait has begun. |

## Cost

None. No limit, workload or seed has changed.

## Test

The tests themselves.

## Tried and failed

Nothing.
