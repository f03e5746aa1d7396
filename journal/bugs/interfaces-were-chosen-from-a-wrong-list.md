# Interfaces were chosen from an incomplete list, and unlike NCCL

## Found by

Reading the code beside the sources of Linux and NCCL 2.32.

## Cause

1. The kernel hands a long table over in parts, and resumes by position. If an address goes meanwhile, another one is skipped, and the kernel only sets `NLM_F_DUMP_INTR`. That flag was ignored.
   With 1,000 addresses and one that came and went, the list was wrong in three runs of three.
2. Without `NCCL_SOCKET_IFNAME` or an `ib` interface, NCCL takes the one interface on the subnet of `NCCL_COMM_ID`. The plugin took all interfaces.

## Fix

An interrupted table is read again. The choice follows `NCCL_COMM_ID`, at the same step as NCCL's.

The other rules agreed already: the order of the lists, `^` and `=`, items that end at a colon, values of one character, and `NCCL_SOCKET_FAMILY`. NCCL copies its configuration files into the environment, so those apply too.
Two differences are meant: pods' links and link-local addresses are skipped unless they are named in full. NCCL's plugins for the environment are not visible to a network plugin.

## Cost

None while nothing changes. A table that changes during 1,000 readings in a row gives an error.

## Test

`HostInterfaces.ListEveryLastingAddressWhileOthersComeAndGo` and `Settings.PrefersTheSubnetOfTheRootAfterInfiniBandAsNcclDoes`.
