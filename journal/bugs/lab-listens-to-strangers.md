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
tests/system/launch/cluster_test.cpp, and `SwitchProcess.TakesBundlesOnlyFromTheRunsOwnSwitches` in
tests/unit/switch/switch_process_test.cpp. What is still open shows in tests/system/launch/test_keyless_hosts.py, which is expected to fail.

## Tried and failed

**No fix is possible without a secret from outside.** The documented command gives each host a scenario, options, a list of hosts and
its index. None of these is secret, and the hosts share no folder, since each may have its own copies of the files. Whoever is on
the path can therefore run the same program with the same inputs, once as host 0 toward host 1, and once as host 1 toward host 0. Each
real host then receives exactly what it would receive from a true peer, so no rule can refuse one and accept the other. The impostor can
end its half of the run whenever it likes.

| Idea | Why it fails |
| --- | --- |
| A tag under a key derived from the scenario or the run's number | The shipped scenarios are public, and the number crosses the network. |
| A Diffie-Hellman exchange at the start | The impostor makes one with each side. It would turn the test green, since that relay only flips a byte, and leave the hole. |
| Keeping to the first key that a host shows | The impostor can be first, and a host that rejoins after a power cut has a new one. |
| A key file that host 0 writes beside the hosts file | Hosts that share no folder, or may not write there, could no longer run. |
| A required `--key` | It works, but every documented command for several machines then fails. An optional one leaves the default as it is. |

What is at stake is the run itself. Its payloads are synthetic, no datagram carries a command, and a switch delivers only to the loopback
addresses of its own workers. A tunnel such as WireGuard between the hosts supplies the missing secret.
