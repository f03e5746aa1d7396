# Receives failed a group that did not need them, or missed a rank

## Found by

The testers of groups, of connectors and of everyday use.

## How it showed

A spare receive failed the last broadcast when its peer left. A receive from any source starved a rank, missed a death until
the silence, or named no rank. In C, a failed operation looked alive.

## Cause

A departure failed the group for any posted receive. The streams from other ranks opened only when no message was waiting.
Only the last rank's departure failed a receive from any source. C had one code for two kinds of deadline.

## Fix

A send or receive whose peer has gone ends alone, and fails the group once it is waited for. A receive from any source always
listens to all ranks. After a death, it fails once every other rank says that it is waiting too. C has
`taketurns_operation_done`.

## Cost

None while all ranks live.

## Test

`Messages.ASpareReceive*` and `Messages.ABacklog*` in tests/unit/collective/group_test.cpp. `AnySource.*` in
tests/sim/groups/delivery_test.cpp.

## Tried and failed

Failing a receive from any source at any death was dropped on paper: a worker that finishes and exits without a goodbye would
fail its server.
