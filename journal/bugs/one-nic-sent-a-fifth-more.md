# One NIC sent a fifth more than its part

## Found by

The tester of collectives.

## How it showed

In an all-reduce of 8 MB on 29 hosts, one sent 18.8 MB where the mean was 15.4 (`groups/one-nic-sends-a-fifth-more-than-its-part`).

## Cause

There was a block for each host, so one host in the row of 14 held three where the others held two. It sent each to the whole row.

## Fix

An all-reduce has only as many blocks as the shorter rows divide, if that lowers the highest load. That changes the last bits of such sums.

## Still open

An all-gather's blocks are given (`Plans.OpenBugAnAllGather*`). Passing the spare ones through other hosts would add a hop, just where hops are dear, so it was not built.

## Cost

On those numbers of hosts, sums of floating-point numbers can differ from release 0.4's in their last bits.

## Test

`Plans.SpreadADirectExchangeInUnequalRowsEvenly`.
