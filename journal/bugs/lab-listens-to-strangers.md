# The lab listened on every address, and took packets from anyone

## Found by

A review of the code.

## How it showed

A run on several machines bound all their addresses. Host 0 counted a report from any address, which could start or end
the run, and a switch took any bundle that had the run's number.

## Cause

The default of `--listen` was the wildcard, and only answers were checked for their source.

## Fix

A host binds the address of its own line, or else the one from which it reaches the others. Reports and bundles count only
if they come from a listed host's address and port. Whoever can forge such an address is still believed: to stop that, the
hosts would need a shared key.

## Cost

One look-up in a small set for each bundle from another host. A host whose packets leave from another address than its
line's is no longer heard.

## Test

`Rendezvous.AReportFromAnAddressThatIsNotListedCountsForNothing` and `Cluster.ReadsAFileAsPeopleSaveIt` in
tests/launch/cluster_test.cpp, and `SwitchProcess.TakesBundlesOnlyFromTheRunsOwnSwitches` in
tests/switch/switch_process_test.cpp. What is still open shows in tests/launch/test_keyless_hosts.py, which is expected to fail.

## Tried and failed

Nothing.
