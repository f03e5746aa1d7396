# A NIC that stopped sending silenced the others

## Found by

The tester of the data path.

## How it showed

One of two NICs stopped sending with its link up, as under a storm of pause frames. Within seconds the endpoint fell silent on its healthy NIC too.

## Cause

All NICs shared the endpoint's sockets. Linux charges a packet to its socket until it has left, so those in the stopped queue filled the buffer of the listening socket, which sends every reply.

## Fix

Once a quarter of a socket's buffer has been in use for 20 ms, each interface gets a socket of its own on the same port. It is bound to a multicast group that nobody uses, so it receives nothing.
That also covers an endpoint without a list of NICs, whose routes lead through several.

## Cost

A descriptor for each interface of a port that has backed up. Source ports take none once half of the process's limit is in use, and then keep sharing their socket.

## Test

`StoppedNic.LeavesRoomForThePacketsOfAnother`, and `network/nic-that-stops-sending-silences-the-others`.

## Tried and failed

Opening these sockets from the start was rejected untried. Eight NICs, 32 ports and four shards would need 1,024 descriptors.
