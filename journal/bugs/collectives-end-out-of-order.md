# Collectives ended in another order on each rank

## Found by

The tester of groups. Two of its effects were known from the journal.

## How it showed

After a wait for the last collective, an earlier one's buffer was stale in 20 rounds of 20. A collective in place ended while
an earlier one still wrote its output. All-reduces that two callbacks started were summed with each other's buffers, with no
error: in 200 rounds of 200 after an uneven gather.

## Cause

The scheduler ended any collective that was ready, which differs between ranks. A call's position was the moment at which it
was made, and a callback's moment races with the thread that goes on making calls.

## Fix

Only the oldest collective can end. `on_done` keeps a place in the group's `CallOrder`, the callback's calls go there, and
later calls are held until it has returned. The order is thus that of the program with each `on_done` read as a wait and a
call. That also holds when a callback runs at once on one rank and later on another, and when one rank makes a call from a
callback that another makes after a wait.

## Cost

A small collective that follows a large one in the same group ends after it. A collective that follows an `on_done` moves no
data until that callback has returned; `notify` has no such cost.

## Test

`Callbacks.ACollectiveIsDoneOnlyAfterEarlierOnes`, `Callbacks.TheirCalls*` and `Callbacks.MayAttachAnother*` in
tests/unit/collective/callbacks_test.cpp.

## Tried and failed

Two designs were dropped on paper. Ending in order is not enough alone, since a callback still races with the main thread. A
second sequence for callbacks' calls hangs a program in which only some ranks make a call from a callback.
