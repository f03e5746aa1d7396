// What this host knows about the way to a peer.
#pragma once

#include <optional>

#include "base/nic_rate.h"
#include "platform/rail.h"
#include "taketurns/units.h"

namespace taketurns {

/// The kernel's number for a network interface. Zero names none.
using InterfaceIndex = uint32_t;

struct HostRoute {
  Address source;  ///< This host's source address for the route, with no port.
  Bytes mtu;       ///< The largest IP packet, including what the kernel has learned of the path.
};

/// For a socket bound to `from`, which may be a wildcard, and sending by the interface `by`, if that names one. Sends
/// nothing. Returns nothing if there is no route.
std::optional<HostRoute> find_route(const Address& peer, const Address& from = Address::ipv4(0, 0),
                                    InterfaceIndex by = 0);
/// The interface that has the address `local`. It is zero too if the kernel cannot be asked; see NetlinkSocketUse.
InterfaceIndex interface_at(const Address& local);
/// Whether the kernel delivers packets for this address to this host.
bool is_on_this_host(const Address& address);
/// The rate of an interface, or of the NIC beneath it.
Rate nic_rate_of(InterfaceIndex index);
Rate nic_rate_at(const Address& local);

/// Whether packets from the address `from` of the interface `own` must name that interface to leave by it. Linux
/// routes by destination, so with two NICs on one subnet it would send both addresses' packets by the first. False if
/// the peer is on this host, if another interface has a more specific route to it, or if is_filtered().
bool must_name_interface(const Address& peer, const Address& from, InterfaceIndex own);
/// Whether `own` drops the peer's packets, because it filters strictly by reverse path (rp_filter=1), and the route to
/// the peer leaves by another interface.
bool is_filtered(const Address& peer, const Address& from, InterfaceIndex own);

/// How the interface `own`, which has the address `from`, reaches a peer on another host.
Reach reach_by(const Address& peer, const Address& from, InterfaceIndex own);

/// The interface that the routes choose, if the sender names none. Zero if there is no route.
InterfaceIndex routed_interface(const Address& peer, const Address& from);
/// The interface by which an endpoint at `from` sends to `peer`. Zero if there is no route.
InterfaceIndex egress_interface(const Address& peer, const Address& from);

/// Whether the link-layer address of the next hop is known, by ARP or neighbour discovery.
enum class NextHop : uint8_t {
  known,      ///< The address is known, or none is needed.
  unknown,    ///< A packet would start address resolution, and wait for it.
  searching,  ///< Address resolution is under way, and a packet is already waiting.
};
NextHop next_hop_toward(const Address& peer, const Address& from, InterfaceIndex by);

}  // namespace taketurns
