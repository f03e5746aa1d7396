# A new NCCL communicator failed after a NIC was lost, or during a flap

## Found by

The tester of the NCCL plugins.

## How it showed

After one of two NICs had lost its link, `getProperties` failed with "there is no device 1" (`nccl/new-communicator-fails-after-a-nic-is-lost`).
If the only link was down just as a communicator was replaced, the plugin chose `lo` (`nccl/link-flap-moves-a-new-communicator-to-loopback`).

## Cause

The interfaces were chosen again from those that were running, once no communicator was left. But from 2.28.7 on, NCCL counts the devices once, and
it disables a plugin whose `init` fails.

## Fix

While the variables stay the same, the interfaces of the last choice count as running. A better one can still join them, and an endpoint opens at the
present address of one that works. A device's number stays valid even if the variables are narrowed.

The choice now reads the same list of interfaces as the endpoint does, in the kernel's order. It had taken a deprecated IPv6 address.

## Cost

None.

## Test

`LostNics.EveryDeviceThatWasOfferedStaysUsable`, `LostNics.ACommunicatorThatBeginsDuringAFlapKeepsTheInterface` and `LostNics.ADeprecatedAddressIsNotChosen`.

## Tried and failed

Nothing.
