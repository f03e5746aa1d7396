# A group took an ICMP error for a death

## Found by

The testers of groups, of histories and of the runtime.

## How it showed

A pause of 2.5 s behind a firewall that rejects killed the job, as did a reject for 3 s, or a stranger at a private address.
With eight ranks on a host, the kernel's limit on ICMP hid real deaths for up to the whole silence.

## Cause

Any refusal during a silence of 0.8 s counted as a death, and nothing else did.

## Fix

A `Witness` keeps an idle TCP connection with each neighbour's endpoint, greeted with numbers that came over the group's own
streams. A rank is dead once that has closed and it is silent. One that is still heard 2 s later is acquitted. The join waits
until the witnesses have connected or given up.

## Cost

One thread and one TCP port for each endpoint, and one or two descriptors for each neighbour. Where TCP is dropped both ways,
the first join takes 0.25 s longer, and a death shows at the silence. So does the death of a rank that has not joined.

## Test

`HealthyJobs.SurviveAPauseBehindAFirewallThatRejects` in tests/sim/groups/delivery_test.cpp. `Witness.*` in
tests/unit/runtime/witness_test.cpp.

## Tried and failed

Nothing.
