# A rank that waited for a change could not answer a request

## Found by

The tester of the PyTorch fixes. Release 0.4 did not have it.

## How it showed

The callback of a posted `irecv` could not send its reply, and the asking rank raised (`torch/change-refuses-a-callbacks-reply`).

## Cause

A rank ended all its calls as it asked, so that no other would wait for it in vain.

## Fix

A rank that has such receives, in a callback or on another thread, first ends only its collectives. It posts a receive from any source, which the group's search for deadlocks ends once every rank has
asked or is blocked. Then it asks. After a fault it asks at once, as before.

## Cost

A wait in vain for such a rank ends only after `silence` if the search cannot see it: in another group, in `new_group`, or beside other threads. A request that comes after `silence` is still refused.

## Test

`test_a_rank_that_waits_for_a_change_still_answers_requests`, `test_a_change_ends_the_wait_for_a_rank_that_listens` and `Messages.OutlastTheEndOfARanksCollectives`.

## Tried and failed

Looking only in the listeners' groups, for as long as requests came, stalled ranks that listen in different ones (`torch/heartbeats-hold-a-change-up`).

Dropped on paper: asking only once the others have, which never ends if all ranks listen, and a fixed grace, which a later request misses.
