# Dead paths fail a rank behind NAT

## Found by

The last tester, in its record of groups under faults: `history/dead-paths-fail-a-rank-behind-nat`.

## How it showed

With half of the ECMP paths dead, about 10 of 30 jobs failed at their `silence`. With an eighth dead, 1 of 150 did. Without NAT none did.

## Cause

Probably that an invitation tries only four pairs of ports, each of which needs both directions. The rates fit that, but the attempt below did not confirm it.

## Fix

None. It is **still open**.

## Cost

None.

## Test

The script, which is expected to fail.

## Tried and failed

Cycling through all of a flow's share of the ports in `Invitations::other_port`: 10 and 11 of 30 jobs still failed.
