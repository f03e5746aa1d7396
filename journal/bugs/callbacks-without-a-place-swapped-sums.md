# Callbacks without a place swapped two sums

## Found by

The tester of the suspected bugs.

## How it showed

The `on_done` of each of two receives started a sum. The messages came in different orders, and both ranks got 1001 and 1001, for 2 and 2000.

## Cause

Only the callback of a collective of the same group keeps a place. Any other callback's calls said only that they came from some callback.

## Fix

A call's signature says whether its callback has overtaken one that the same thread attached earlier. If it has on either rank, the callbacks must have
the same name, which depends only on the order in which the program attached them.

## Cost

Eight bytes in each signature. A program now fails with `incompatible` if different callbacks start one collective while an earlier callback is still due, even if that one would start none.
Callbacks that two threads attached are not ordered, and nor are calls made straight from `notify`. They are like the calls of two threads.

## Test

`CallbackNames.*`, and `groups/callbacks-of-receives-swap-two-sums`.

## Tried and failed

The first fix compared names alone, and counted for each endpoint. Its tester showed that it refused two right programs: one in which the last of several receives
starts the sum, and one in which a subgroup had once had a callback. It also still swapped sums across two endpoints, and for callbacks that were attached within `notify`.
The four scripts are in `groups`.

These were rejected on paper:

- A place for a receive's callback. A spare receive would hold every later collective.
- Naming a callback by how many that were attached later have already run. The first wrong pair then succeeds.
- Counting across the process. A newcomer's count differs from the members', and a host's leader attaches more than its other ranks.
