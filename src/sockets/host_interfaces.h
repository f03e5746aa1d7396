// This host's interfaces and their addresses.
#pragma once

#include <string>
#include <vector>

#include "sockets/route.h"

namespace taketurns {

/// How many leading bits two hosts' addresses share.
int common_prefix(const Address& a, const Address& b);

struct ListedInterface {
  struct Subnet {
    Address address;
    int prefix_length;  ///< An IPv4 address counts in its mapped form.

    bool holds(const Address& other) const { return common_prefix(address, other) >= prefix_length; }
  };

  InterfaceIndex index;
  std::string name;  ///< An alias such as eth0:1 is listed apart.
  bool has_carrier;
  /// Its own link-layer address. Loopback has none, and nor has a bridge or a bond, which borrows that of a port.
  std::vector<std::byte> hardware_address;
  /// The kernel's best sources come first: those of the widest scope that are ready and not deprecated. An address
  /// that another host has claimed is left out.
  std::vector<Subnet> subnets;
};

/// Returns nothing, and sets errno, if the kernel could not be asked.
std::optional<std::vector<ListedInterface>> list_interfaces();
/// The same, for an answer that is kept. It is empty where netlink is forbidden, and throws Error(system) on any other
/// failure.
std::vector<ListedInterface> permitted_interfaces();
/// The one among `all` that has the address `local`, or zero.
InterfaceIndex interface_at(const Address& local, std::span<const ListedInterface> all);

}  // namespace taketurns
