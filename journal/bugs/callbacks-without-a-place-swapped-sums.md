# Callbacks without a place swapped two sums

## Found by

The tester of the suspected bugs.

## How it showed

The `on_done` of each of two receives started a sum. The messages came in different orders, and both ranks got 1001 and 1001, for 2 and 2000.

## Cause

Only the callback of a collective of the same group keeps a place. Any other callback's calls said only that they came from some callback.

## Fix

Each `on_done` callback has a name that depends only on the order in which the program attached them, and its calls carry that in their signatures.
Names are compared unless both ranks' callbacks have a place.

## Cost

Eight bytes in each signature. A program whose ranks attach different numbers of `on_done` callbacks to messages, and start a collective in a later one, now fails with
`incompatible`. It must use `notify` for those that start none. Callbacks of groups on two different endpoints can still have one name, and `notify` has none. Their calls are like those of two threads.

## Test

`CallbackNames.*`, and `groups/callbacks-of-receives-swap-two-sums`.

## Tried and failed

These were rejected on paper:

- A place for a receive's callback. A spare receive would hold every later collective.
- Naming a callback by how many that were attached later have already run. The first wrong pair then succeeds.
- Counting across the process. A newcomer's count differs from the members', and a host's leader attaches more than its other ranks.
