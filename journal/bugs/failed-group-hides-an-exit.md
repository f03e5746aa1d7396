# `new_group` missed the exit of a rank that had aborted the default group

## Found by

The tester of the clients.

## How it showed

One rank got Ctrl-C in a call of the default group, and exited. The others were in `new_group`, and waited for their whole timeout
(`torch/torch-new-group-misses-the-exit-of-a-rank-that-aborted`). So did a rank that was cut off from all others, the store's among them
(`torch/torch-cut-off-rank-waits-in-new-group`). With six ranks, so did the one that is no neighbour of a rank that had aborted the group and
then frozen (`torch/torch-new-group-misses-a-rank-that-aborted-and-froze`).

## Cause

A join asks the default group who has died or left. A group that had failed sent no more notices, so it learned of no departure, and only a
dead rank's neighbours learned of the death. Of silent ranks it recorded only the first, and none if a rank blamed itself.

## Fix

A failed group still passes on departures and deaths. It records every neighbour whose silence lasts, and a rank that hears nobody
records itself. `split_group` asks its parent in the same way.

Each such silence is also flooded once, as an accusation that changes no neighbours. The accused rank floods a denial if it hears that. The others
count it as lost only if no denial has come for a further silence.

A failed group also passes on the requests that ranks answer one that seeks them. Without those, a rank that had searched across a cut shorter than the silence
announced the deaths of living ranks after the repair.

A rank that is away for between one and two silences denies in time, though its neighbours have given up on it. The others then wait in `new_group` until those
exit, or until the timeout (`torch/torch-new-group-misses-a-pause-that-was-denied`). That is **still open**.

## Cost

A job that fails sends the notices that one that succeeds does, and up to two more for each silence of a rank. Those that are not its neighbours stop waiting after two silences. A rank that is paused beyond the silence after the default group has failed counts as
lost in later calls of `new_group`, as it does if its pause fails that group.

## Test

`test_new_group_misses_no_loss_after_the_default_group_has_failed` in tests/system/torch/test_joining.py, and `FrozenRanks.Are*` and
`CutOffRanks.*` in tests/sim/groups.

## Tried and failed

Dropped on paper: failing the join as soon as the default group has failed. A program may catch that error and make a new group.
Announcing later silences as deaths would make every rank search its gap after a wide cut. Leaving them to the neighbours
alone freed the others only when those exited.

Believing an accusation at once, unless its maker was itself counted as lost, made a new bug. The notices of a deaf host get out before it is found
silent, so healthy ranks counted each other as lost, and could make no group again (`torch/torch-deaf-host-blames-the-survivors`).
