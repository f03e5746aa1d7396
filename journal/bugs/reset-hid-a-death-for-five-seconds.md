# A reset hid any death in the next 5 s

## Found by

A review of the known limits.

## How it showed

A rank that was killed soon after its witnesses' connections had been reset showed only after `silence`.

## Cause

A broken connection was dialled again only every 5 s, unless UDP had been cut too. The NCCL plugin did not even tell its monitor that a connection had changed.

## Fix

For 10 s after its last connection has broken, a peer is dialled as often as the witness allows, which is once a second. The plugin reports its witness's changes.

## Cost

None.

## Test

`OneEnd.DialsAgainSoonAfterAResetThoughUdpPasses`.

## Tried and failed

A death before the new dial still shows late, as does any death where TCP is blocked. All that is left then is a refused dial or an ICMP error, and a
firewall sends the same for a live rank. Believing them [has failed healthy jobs](nccl-icmp-is-taken-for-a-death.md).

Before Linux 6.15, a dead rank's kernel backs off in sending its close through a cut. Writing to the connection would draw a reset at once, but a reset proves
no death, and would destroy the close that does. So that was not built.
