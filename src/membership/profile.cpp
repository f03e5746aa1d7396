#include "membership/profile.h"

#include "base/wildcard.h"

namespace taketurns::collective {

NicList own_nics(const Core& core) {
  NicList nics{};
  std::ranges::copy(core.address_list(nics.size()), nics.begin());
  return nics;
}

Address in_zone_of(const Address& own, Address address) {
  if (is_link_local(address) && own.zone != 0) address.zone = own.zone;
  return address;
}

void Profile::localize(const Address& own, const Address& teller) {
  if (routes.empty() && name.empty()) routes = {listed};
  for (std::vector<Address>* list : {&routes, &introduced}) {
    for (Address& address : *list) {
      if (is_loopback(address) && !is_loopback(teller)) address = teller.with_port(address.port);
      address = in_zone_of(own, in_zone_of(teller, address));
    }
  }
}

}  // namespace taketurns::collective
