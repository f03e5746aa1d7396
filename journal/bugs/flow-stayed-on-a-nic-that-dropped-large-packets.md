# A flow stayed on a NIC that dropped large packets

## Found by

The tester of the data path. Its fixer found the same with heartbeats.

## How it showed

A NIC dropped packets of over 400 bytes. An urgent stream failed at its timeout although the other NIC was healthy, and both showed as up. The joint heartbeats of 60 idle streams were lost in the same way.

## Cause

Small probes kept the rail working, and brought it back whenever losses had set it aside. Losses were not counted on a flow's only rail, nor for packets of frames, and any small packet that arrived reset their count.

## Fix

A rail is failing once it has lost every packet of some size in three round trips, although the peer answers. The flow then leaves it, and searches for another if it has none.
A rail that was set aside for its losses must echo a probe of full size. If that is lost, the rail's MTU is searched, so a NIC that has only become narrower is still used.
A small echo is enough while no other rail is answered.

## Cost

Such a rail comes back one round trip later.

## Test

`NarrowNic.*`, `TwoHosts.CallANicSilentWhileItPassesNoFullPackets`, `TwoHosts.UseANicWhoseMtuHasFallenSilently`, and `network/urgent-stream-stays-on-a-nic-that-drops-data`.
`fault_search --all-nic-faults` now plays this fault and stopped queues.

## Tried and failed

Nothing.
