# A death right after a relaunch on one port shows late

## Found by

The tester of the ranks' changes.

## How it showed

A job whose range is one port ended during a cut, and was launched again at the repair. A rank that was killed right after the first barrier
showed only at `silence` (`groups/early-death-after-a-restart-on-one-port-goes-unseen`).

## Cause

The old TCP connection keeps the only pair of ports until its next retransmission. The join does not wait for a dial that has no source port.

## Fix

A dial that finds its ports taken counts as connecting for 1.25 s, in which the kernel retransmits once. The join, and a connection of the
NCCL plugin, wait for it. Later dials that find the same do not count again.

Before Linux 6.15 the kernel backs off further, so after a long cut the ports can stay taken for longer than the join waits.

## Cost

Such a join takes up to 1.5 s longer. No other join has a dial without a port.

## Test

`Witness.DialsOnceAnOldConnectionHasLetGoOfItsOnlyPort`, and the script.

## Tried and failed

Nothing.
