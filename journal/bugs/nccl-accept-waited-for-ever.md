# NCCL's `accept` waited for ever

## Found by

A review of the known limits.

## How it showed

A listener whose sender had another key, had died before connecting, or was blocked on UDP and TCP never returned.

## Cause

NCCL does not tell a listener who its sender is, so no evidence can reach it in those cases, and it had no limit.

## Fix

It fails after `TAKETURNS_ACCEPT_TIMEOUT`, counted from the first `accept`. NCCL makes that call only once the two ranks have exchanged handles (`ncclTransportP2pSetup`). The sender may then still wait for a third rank that is late, so `silence` would fail
healthy jobs. The default is PyTorch's longest, 30 minutes. With another key or a firewall, the sender's own `connect` fails much sooner.

## Test

`Connecting.AcceptGivesUpOnASenderThatNeverComesButCountsFromItsFirstCall`.

## Cost

A job whose ranks connect over 30 minutes apart must raise the setting.
