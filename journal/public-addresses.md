# Ranks meet through public addresses

## The problem

PyTorch's ranks announced their interfaces' addresses, so two clouds never met, although every port was open (`torch/ranks-with-public-addresses-cannot-join`).
Two things were missing: a rank did not know its public address, and a member had no way to say "this address for my neighbours, and that one for the rest".

## Which address to dial

| Option | Why not, or why |
| --- | --- |
| List both as if they were NICs, which already let a `Group` join | Where a cloud's gateway passes a site's public addresses back in, both rails work, so half of the site's traffic would be paid for. Each flow to another site would first wait for the dead address. Equal private addresses would merge two hosts. |
| Choose by the subnet | The zones of one cloud have different subnets, and two clouds may have the same one. |
| Let the two be the addresses of a name, which a group tries for a second each | It costs a second at each step of the join, and takes any endpoint of the job at the private address for the member. |
| **Ask at both, once for each host** | The answer counts only from the endpoint that goes by the member's text. The rest of the transport still sees one address. It enters as the lookup of a name, so generations and newcomers needed no change. |

The NCCL plugin asks the same question before it connects. Its handle had no spare byte, so the public address is packed with the further NICs.

## Finding the public address

The first plan was to read the store's TCP connections from `/proc/net/tcp`. That matches ranks by their source ports, which collide and which NAT may change. It also says nothing of the store's neighbours, which never
talk to another site. So the answer to the question above says where it came from. One rank of each host asks the store's host, and the store's neighbours then ask a distant host.

An ordinary cluster pays one handshake for each host and one more round of the store. The first version asked at the store's address at once, and so opened a flow on a network that the job had been told to keep off.
A test of `NCCL_SOCKET_IFNAME` caught that. It now waits 0.5 s for the private address first.

What cannot be found is the public address of a host that no other site can be reached from, and any address where there is no store. Those need the setting.

Two faults showed when the manual was followed on other networks. Hosts were told apart by name and address, which two clouds can both repeat, so the kernel's boot ID and the network namespace now count too
(`torch/sites-whose-hosts-are-namesakes-cannot-join`). And a newcomer was listed only at its private address. One passed for a rank behind NAT, but two at different sites could not meet, and one was excluded
(`torch/newcomers-at-two-sites-exclude-each-other`). Its request now carries the stated address. The member that it asks is mostly its neighbour, and so cannot see that address.

## torchft

Its package could not be installed, since it is only on PyPI. The example's test therefore has a stand-in, and uses torchft if that is there. The example was also run once on torchft's Python code, with the stand-in as its coordinator.
In both, the survivor trained on within 4 s of a kill or a vanished host, of which 3 s were the coordinator's patience, and the returning replica had equal weights.

PyTorch makes a reconfigurable group only as the default one, which a GPU job needs for NCCL. Hence `taketurns_torch.process_group`.
