#pragma once

#include <map>

#include "sockets/netlink.h"
#include "sockets/route.h"
#include "sockets/route_changes.h"
#include "sockets/udp_socket.h"

namespace taketurns {

/// Returns whether a packet may be sent. One for an unreachable host waits seconds for ARP and holds send buffer space
/// meanwhile, so a few such hosts could block all others. Those packets are refused once the buffer begins to fill.
/// `used` is the part of it that is full, and `known_until` keeps the kernel's answer for this peer.
bool admits_toward(const Address& peer, const Address& from, InterfaceIndex by, double used, Time& known_until,
                   Time now);

/// Decides how an endpoint's packets leave this host: by which interface, and whether at all. It remembers the
/// kernel's answers for a while, or until the host's routes change.
class Egress {
 public:
  /// `local` is the address that the endpoint's sockets are bound to, and may be a wildcard.
  explicit Egress(const Address& local);

  /// While the result lives, queries use a socket that is already open, so they work with no descriptor to spare.
  NetlinkSocketUse asking() const { return NetlinkSocketUse(netlink_); }

  /// The sockets now have this link-local address, on another interface.
  void move_to(const Address& local) noexcept;

  /// The interface that a send must name, or zero.
  InterfaceIndex interface_toward(const Address& peer, Time now);
  /// The interface by which a packet leaves, whether it is named or not. Zero if that is not known.
  InterfaceIndex exit_toward(const Address& peer, Time now);
  /// The route's source address, if the peer's replies could not reach the endpoint's own. See is_filtered().
  std::optional<Address> routed_source(const Address& peer, Time now);
  /// As admits_toward().
  bool admits(UdpSocket& socket, const Address& peer, Time now);

 private:
  struct Entry {
    InterfaceIndex interface = 0;
    std::optional<Address> routed_source;
    InterfaceIndex exit = 0;
    Time ask_exit_again{};
    Time ask_interface_again{};
    Time ask_next_hop_again{};
  };

  void find_own_interface();
  Entry& entry_for(const Address& peer);

  Address local_;
  std::optional<RouteChanges> changes_;  // Empty for a wildcard, which leaves routing to the kernel.
  mutable Descriptor netlink_ = open_netlink_socket();
  InterfaceIndex own_ = 0;
  std::map<Address, Entry> peers_;  // By host.
};

}  // namespace taketurns
