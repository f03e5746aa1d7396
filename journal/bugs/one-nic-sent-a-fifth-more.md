# One NIC sent a fifth more than its part

## Found by

The tester of collectives.

## How it showed

In an all-reduce of 8 MB on 29 hosts, one sent 18.8 MB where the mean was 15.4 (`groups/one-nic-sends-a-fifth-more-than-its-part`).

## Cause

There was a block for each host, so one host in the row of 14 held three where the others held two. It sent each to the whole row.

## Fix

An all-reduce has only as many blocks as the shorter rows divide, if that lowers the highest load. That changes the last bits of such sums.

An all-gather's blocks are given, but it adds nothing up, so its rows are free. It takes up to two more or fewer where a NIC would send over a tenth more than its part.
On 21 hosts, three rows of seven replace five rows, and the highest load falls from 1.2 to 1. Passing the spare blocks through other hosts would have added a hop, just where hops are dear.

## Cost

On those numbers of hosts, sums of floating-point numbers can differ from release 0.4's in their last bits. All-gathers change on 17 numbers of hosts, from 17 to 73, and have as many peers as before. They were not timed.

## Test

`Plans.SpreadADirectExchangeInUnequalRowsEvenly` and `Plans.SpreadAnAllGatherInUnequalRowsEvenly`.
