# Two hosts that were lost together erased their logs

## Found by

The tester of the operator's tools.

## How it showed

Hosts 0 and 1 were started again while host 2 played on. They began another run, erased their logs and disks, and failed.

## Cause

Host 0 drew a new run's number at the first report from a host that had none.

## Fix

Host 0 draws a number only once every host has reported that it has none, and adopts a run that any host reports. A host
whose parent has lost the run reports further up.

## Cost

A run starts about 0.1 s later for each level of the hosts' tree.

## Test

`Rendezvous.HostsThatAreLostTogetherBeginNoRunOfTheirOwn` in tests/system/launch/cluster_test.cpp, and
`test_hosts_that_rejoin_keep_their_logs_and_disks` in tests/system/launch/test_run_command.py.

## Tried and failed

Nothing.
