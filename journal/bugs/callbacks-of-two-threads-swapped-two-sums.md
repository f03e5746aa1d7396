# Callbacks that two threads had attached swapped two sums

## Found by

The tester of the core.

## How it showed

Two tasks each attached a callback to a receive. The messages came in different orders, and the callbacks' sums were swapped with no error (`groups/callbacks-that-two-threads-attach-swap-two-sums`).

## Cause

Names were compared only if a callback had overtaken an earlier one of its own thread.

## Fix

They are also compared if it has overtaken an earlier one of its group.

## Still open

Callbacks that share neither a thread nor a group (`CallbackNames.OpenBug*`). One order for the whole process would fail right programs whose threads work in groups of their own, so it was not built.

## Cost

More programs are refused: those whose threads attach callbacks to one group's operations, which then run in different orders on different ranks, even where swapping their collectives would do no harm.

## Test

`CallbackNames.TellApartTwoThatDifferentThreadsHaveAttached`.
