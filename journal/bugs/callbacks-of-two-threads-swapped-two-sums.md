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

## Test

`CallbackNames.TellApartTwoThatDifferentThreadsHaveAttached`, `TellApartTwoThatShareNeitherThreadNorGroup` and `TellApartTwoThreadsInGroupsOfEachHost`.

## Cost

Each signature has 8 more bytes. Attaching a callback takes one more lock.
