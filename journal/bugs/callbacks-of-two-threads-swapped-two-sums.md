# Callbacks that two threads had attached swapped two sums

## Found by

The tester of the core.

## How it showed

Two tasks each attached a callback to a receive. The messages came in different orders, and the callbacks' sums were swapped with no error (`groups/callbacks-that-two-threads-attach-swap-two-sums`).

## Cause

Names were compared only if a callback had overtaken an earlier one of its own thread.

## Fix

They are also compared if it has overtaken an earlier one of its group.

Callbacks that share neither a thread nor a group have no order. One order for the whole process would fail right programs whose threads work in groups of their own. It would not be enough either, since
two threads may attach in another order on each rank. So a call now says from which group's callback it comes, by hashes of that group's name and of its members.
A rank refuses it if another thread's callback from that group is unfinished on its own endpoint, since that one is the call's true partner.

Two cases remain that no rank can see. A thread may not have attached its callback yet, which is the same as two threads calling one group in no order. Or the ranks' groups have no member list and no distinct names in common.
Labels tell both apart.

## Cost

More programs are refused: those whose threads attach callbacks to one group's operations, which then run in different orders on different ranks, even where swapping their collectives would do no harm.
Each signature has 8 more bytes. Attaching a callback takes one more lock.

## Test

`CallbackNames.TellApartTwoThatDifferentThreadsHaveAttached`, `TellApartTwoThatShareNeitherThreadNorGroup` and `TellApartTwoThreadsInGroupsOfEachHost`.
The two cases that remain are `CallbacksInNoOrder.OpenBug*`, which are expected to fail.

## Tried and failed

Two stricter checks were built. Each turned a swap into a failure, and each failed right programs too.

| A call is refused if | Swaps that it shows | Right programs that it fails |
| --- | --- | --- |
| The two callbacks come from groups of different names | Both | Four, such as a sum that follows each host's own barrier |
| The same, while another thread's callback is unfinished | That of unrelated groups | Two, such as that sum beside a listener |

No check can do better. Each case has a right twin, `CallbacksInNoOrder.Agree*`, which runs the very same code with other numbers in its buffers.
There the program puts its threads or its messages in order by itself, and means its first sum to meet the other rank's first, as the two ends of a pipeline do.
The library is given the same calls, from the same threads, in the same order. So it must pair both programs alike, and a failure at the second call or at the close would fail the twin as well.
Only the program can say which it means, by a label.
