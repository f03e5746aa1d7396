# The NCCL plugin took an ICMP error for a death

## Found by

The testers of the connectors and of the clients.

## How it showed

A firewall that rejected UDP for 2 s failed a healthy job (`nccl/nccl-firewall-reject-kills-the-job`). The kernel's
limit on ICMP, or a new process at the dead one's port, hid a real death for up to the whole silence
(`nccl/nccl-death-is-late-under-icmp-limit`, `nccl/nccl-death-hides-behind-a-reused-port`).

## Cause

A refusal during a silence counted as a death, and nothing else did.

## Fix

The plugin uses the groups' `Witness`, whose card travels in the handle and in a connection's first message. A peer is dead
once its TCP connection has closed and it is silent.

## Cost

One thread and one TCP port for each endpoint, and one or two descriptors for each peer. Where TCP is dropped both ways, the
first connection to a peer takes 0.25 s longer, and a death shows at the silence. So does that of a listener that died
before anybody connected. Errors show 32 bytes of a host's name, and no longer 38.

## Test

`OneEnd.NamesAKilledPeerWithoutIcmp` and `OneEnd.OutlastsAFirewallThatRejects` in tests/system/nccl/faults_test.cpp.

## Tried and failed

Nothing.
