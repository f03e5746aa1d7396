# Ending the waits that a change dooms

## The problem

A rank that asks for a change makes no further call. One that waited for it in a receive, a subgroup or `new_group` never came to ask, and was excluded at the timeout.
PyTorch left its idle subgroups after a loss, skipped the busy ones, and then aborted them all, even without a failure. Five scripts showed that.

## Options

| Option | Outcome |
| --- | --- |
| Abort every group when a rank asks. | It cuts running calls short, and a failed group stops waiting for newcomers. |
| Fail a message that stays unmatched for some time after the news of a change. | The news travels by other routes than a request, so a short cut would fail a right program. |
| Have the rank listen to all others, and answer them. | That is 16 million receivers for 4,096 ranks. |
| Change each subgroup too, and drop the result. | It costs an agreement and a join for each, and a subgroup's short timeout would exclude a slow rank. |
| Put a labelled barrier into each subgroup. | It covers no messages. |
| **Announce the last call in the control stream, to those that ask.** | Chosen. The others were dropped on paper. |

## The rule

A rank that hears of a change asks each peer for which it has an operation. The peer announces its last call behind its last request, so whatever is unmatched then is doomed.
It refuses later requests that match nothing. The count of its collectives is flooded, but only by the first rank, or by one with a lower count.

A doomed message does not fail the group, since that would abort the collectives that are meant to finish.

A rank votes only once its matched messages have arrived, and its peers have confirmed its announcement. Without that, two ranks that post and ask at the same moment both
vote before their messages meet. It waits 2 s at most for a confirmation, since a rank that is not ready has no timeout.

PyTorch asks first, and waits for its subgroups afterwards. The other order would make a rank that waits for a hung one miss the vote.

## Gloo

Its `abort` does nothing, and the program's own reference keeps a destroyed group connected. A wait that times out closes all of its connections, so the backend makes one.
Gloo does not say whether calls are running. Tracking its works would keep their tensors alive, so it is disconnected only after a fault.

Nothing ends its wait in `new_group` either, which also holds the store's lock. So the ranks first meet through the backend's own rendezvous.
A loss ends that only after 30 s, since a rank that was paused can still make a Gloo group (`torch/no-gloo-group-after-a-pause`).
