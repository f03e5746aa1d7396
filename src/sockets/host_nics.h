#pragma once

#include <map>
#include <span>

#include "platform/rail.h"
#include "sockets/netlink.h"
#include "sockets/route.h"
#include "sockets/route_changes.h"

namespace taketurns {

/// The names of the NICs that an endpoint at `listen` should use, from EndpointOptions::interfaces or else from
/// TAKETURNS_INTERFACE. It is empty if the listening address says all. Throws Error(invalid_argument).
std::vector<std::string> chosen_interfaces(std::string_view interfaces, const Address& listen);

/// Whether the host's settings let IPv4 packets for this NIC arrive at another of its subnet.
bool confuses_nics_on_a_subnet(const std::string& interface);

/// The interfaces that an endpoint was given by name, as they come and go. The endpoint's sockets are bound to no
/// address, and each packet names its interface and its source. So no socket is lost with a NIC or an address.
class HostNics {
 public:
  /// How a rail's packets leave this host.
  struct Way {
    Reach reach = Reach::none;
    InterfaceIndex interface = 0;   ///< With zero, the route decides.
    std::optional<Address> source;  ///< Without one, the route decides.
    Time ask_next_hop_again{};
  };

  /// `listen` has the endpoint's port. Its host comes first among its NIC's addresses.
  HostNics(const std::vector<std::string>& names, const Address& listen, double slow_motion);

  std::span<const NicStatus> statuses() const { return statuses_; }
  /// As Network::refresh_nics().
  bool refresh();
  /// For kAnyNic, it is that of the first NIC with a direct route, or else the kernel's own.
  Way& way_of(const Rail& rail);
  /// The NIC that has this address, or kAnyNic.
  NicIndex nic_at(const Address& local) const;
  /// As Statistics::warnings.
  std::vector<std::string> warnings() const;
  /// It is kUnknownNicRate unless all the NICs state theirs, since a flow's rate is their sum.
  Rate rate_of(NicIndex nic) const;

 private:
  struct Interface {
    InterfaceIndex index = 0;
    std::vector<Address> addresses;
    bool is_ipv4_ambiguous = false;
  };

  void read();
  bool has_lost_its_address(size_t nic) const;
  Way find_way(const Rail& rail);

  const Address listen_;
  const double slow_motion_;
  RouteChanges changes_;
  Descriptor netlink_ = open_netlink_socket();  // There may be no descriptor to spare later.
  bool is_stale_ = true;
  std::vector<NicStatus> statuses_;
  std::vector<Interface> interfaces_;
  std::map<std::pair<NicIndex, Address>, Way> ways_;  // By host.
};

}  // namespace taketurns
