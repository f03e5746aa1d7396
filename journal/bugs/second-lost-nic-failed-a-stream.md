# A second lost NIC failed a stream on one subnet

## Found by

The tester of the data path.

## How it showed

On one IPv4 subnet with the default ARP, a receiver's first NIC came back, and its second failed 1.5 s later. In 1 of 16 tries the sender failed.

## Cause

A responder listed its addresses once a second, and only with an Ack. A NIC gets its link-local address up to a second after its IPv4 one, so the sender could miss it.
The IPv4 address does not help if the other NIC has answered ARP for it. With both conditions forced, the stream stalled. That they were the cause of the tester's failure is inferred.

## Fix

When its addresses or the states of its NICs change, a responder sends its list to each initiator by every NIC, three times.

## Cost

Three small packets for each session and NIC at each change.

## Test

`test_a_transfer_moves_to_a_nic_that_came_back_just_as_the_other_failed`, which failed before.

## Tried and failed

The tester's steps, with pauses of 0.7 to 1.8 s, showed nothing in 128 pairs of hosts.
