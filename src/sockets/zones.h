#pragma once

#include <map>
#include <string>

#include "sockets/route.h"
#include "sockets/route_changes.h"

namespace taketurns {

/// A link-local address names its interface by index, and an interface that is created anew has another. This follows
/// each one by its name.
class Zones {
 public:
  /// The address with its interface's present index.
  Address current(const Address& address, Time now);

 private:
  struct Interface {
    InterfaceIndex index;
    std::string name;  // Empty if it was gone before it was first used.
  };

  static void look_up(Interface& interface);

  std::optional<RouteChanges> changes_;             // Empty until a zone is used.
  std::map<InterfaceIndex, Interface> interfaces_;  // By the index in the address.
};

}  // namespace taketurns
