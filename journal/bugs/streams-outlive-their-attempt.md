# A rank of an old group fed a later one of the same name

## Found by

The testers of groups and of histories.

## How it showed

A restarted job received the failed job's message or block, with no error, or hung. A loop that made a group of one name for
each step lost a message. A rank that sent and exited failed one that started 3 s late.

## Cause

Streams were matched by the group's name and the two ranks, and most opened at first use. Messages did not wait for the join,
and nothing looked at a data stream that had failed.

## Fix

Rank 0 draws a number, which the join carries to all ranks, and which is in the name of every stream that opens afterwards.
The join uses each stream that opens before. Messages wait for the join. A failed data stream fails the group, unless its
reason says that the peer has left.

## Cost

The first message waits for the last rank to start.

## Test

`Attempts.*` in tests/sim/groups/delivery_test.cpp. `Messages.OfAFailedGroupNeverReachALaterOneOfItsName` in
tests/unit/collective/group_test.cpp.

## Tried and failed

Nothing.
