# What real hosts do to sockets

Each of these faults was found from outside, in network namespaces. None has been tried on a physical NIC.

## Absent hosts

A packet that waits for ARP is charged to its socket for up to 3 s. With the usual 208 KB, dialling 16 hosts that were switched
off stalled a live stream for 1.6 s.

| option | verdict |
| --- | --- |
| Back off the Hellos | Done too, but it only moves the limit. One small packet takes most of a kilobyte, so some hundreds of hosts fill the buffer at any pace. |
| A socket apart for unanswered peers | A firewall may pass only the listening port. A second socket on that port would take part of its arrivals. |
| Drop Hellos when the buffer is half full | Absent hosts would then starve the Hellos to live ones. |
| **Ask the neighbour table, once the buffer is an eighth full** | Chosen. A host that is being searched for gets no second packet, and past half none gets a first. Peers with an entry are never held back. |

The longest stall beside 16 absent hosts fell to 0.01 s, as with none. A test sends to 300, and a live peer still has room.

## The named interface

Linux routes by destination. With two NICs on one subnet, all data left by the first, whichever address the socket had.

| option | verdict |
| --- | --- |
| `SO_BINDTODEVICE` | It also filters arrivals. By default any NIC answers ARP for any address, so replies may come in by the other one. |
| `IP_UNICAST_IF` on the socket | If the interface has no route, IPv4 assumes that the peer is on its link. That would break peers on the same host, and addresses kept on a dummy device. |
| **Name the interface in each send, where its route is as specific as the kernel's choice** | Chosen. It needs no setting, and two netlink questions for each peer every 10 s. |

## Source ports

One address has 28,232 ephemeral ports, so 883 endpoints with 32 each would leave none. Binding within a part of
`ip_local_port_range` would ignore `ip_local_reserved_ports`. So the kernel chooses, and we give back every number that is a
multiple of three. Multiples of two or four would skew the XOR hash of a bond.

In an all-to-all of 48 endpoints, conntrack held 45,229 entries, or 942 for each, against 1,504 if every flow used all ports.

## Stated rates

A list of drivers that make a rate up (veth, tun, bridge) missed macvlan and VXLAN, which repeat the device beneath. The rule is
now the other way round: only a device with no link kind is believed, and stacked ones are followed down to it. A bond states
its members' sum, which a hash on addresses never gives one peer, and one member's rate would halve a bond that hashes on ports.
So a bond's rate is learned.

## Clock steps

A stamp was believed if it fell after the socket was last seen empty, less 100 ms for the stack. A forward step of 20 ms passed
that test, made one packet seem early, and lowered the path's floor for a minute. Waiting until each socket has been empty
would work badly for source ports, which are read once and seldom seen empty. But every stamp from before a forward step
converts to a time before the step was noticed, so that one comparison is enough, for all sockets.
