# A death right after a relaunch on one port shows late

## Found by

The tester of the ranks' changes.

## How it showed

A job whose range is one port ended during a cut, and was launched again at the repair. A rank that was killed right after the first barrier
showed only at `silence` (`groups/early-death-after-a-restart-on-one-port-goes-unseen`).

## Cause

The old TCP connection keeps the only pair of ports until its next retransmission. The join does not wait for a dial that has no source port.

## Fix

None. It is **still open**.

## Cost

None.

## Test

The script, which is expected to fail.

## Tried and failed

Nothing yet. The join could wait for such a dial as it does for one that is connecting.
