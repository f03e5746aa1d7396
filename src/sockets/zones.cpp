#include "sockets/zones.h"

#include <net/if.h>

namespace taketurns {

Address Zones::current(const Address& address, Time now) {
  if (address.zone == 0) return address;
  if (!changes_) changes_.emplace();
  if (changes_->take(now)) {
    for (auto& [zone, interface] : interfaces_) look_up(interface);
  }
  const auto [entry, is_new] = interfaces_.try_emplace(address.zone, Interface{address.zone});
  if (is_new) look_up(entry->second);
  return {address.host, address.port, entry->second.index};
}

void Zones::look_up(Interface& interface) {
  if (char name[IF_NAMESIZE]; if_indextoname(interface.index, name) != nullptr) {
    interface.name = name;
  } else if (const InterfaceIndex successor = if_nametoindex(interface.name.c_str()); successor != 0) {
    interface.index = successor;
  }
}

}  // namespace taketurns
