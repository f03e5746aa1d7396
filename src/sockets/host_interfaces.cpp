#include "sockets/host_interfaces.h"

#include <net/if.h>
#include <netinet/in.h>
// This must follow the C library's headers.
#include <linux/if.h>

#include <algorithm>
#include <bit>
#include <map>

#include "base/wildcard.h"
#include "sockets/netlink.h"

namespace taketurns {
namespace {

std::optional<ListedInterface::Subnet> subnet_in(const NetlinkMessage& entry) {
  const auto header = entry.header<ifaddrmsg>();
  // On a point-to-point link, the second attribute is the peer's address.
  const ByteSpan octets = entry.find(IFA_LOCAL).value_or(entry.find(IFA_ADDRESS).value_or(ByteSpan()));
  const size_t size = header.ifa_family == AF_INET ? sizeof(in_addr) : sizeof(in6_addr);
  if (octets.size() != size || (header.ifa_flags & IFA_F_DADFAILED) != 0) return std::nullopt;
  Address address = Address::ipv4(0, 0);
  const size_t skipped = address.host.size() - size;
  std::memcpy(&address.host[skipped], octets.data(), size);
  if (is_link_local(address)) address.zone = header.ifa_index;
  return {{address, static_cast<int>(8 * skipped) + header.ifa_prefixlen}};
}

std::vector<std::byte> hardware_address_in(const NetlinkMessage& link) {
  const ByteSpan info = link.find(IFLA_LINKINFO).value_or(ByteSpan());
  const std::string kind = text_in(find_attribute(info, IFLA_INFO_KIND));
  if (kind == "bridge" || kind == "bond" || (link.header<ifinfomsg>().ifi_flags & (IFF_LOOPBACK | IFF_NOARP)) != 0)
    return {};
  const ByteSpan address = link.find(IFLA_PERM_ADDRESS).value_or(link.find(IFLA_ADDRESS).value_or(ByteSpan()));
  return {address.begin(), address.end()};
}

auto drawbacks_of(const NetlinkMessage& entry) {
  const auto header = entry.header<ifaddrmsg>();
  // Addresses in 169.254.0.0/16 are often added without their scope.
  const bool is_self_assigned =
      header.ifa_family == AF_INET &&
      value_in<std::array<uint8_t, 2>>(entry.find(IFA_LOCAL)) == std::array<uint8_t, 2>{169, 254};
  return std::tuple(header.ifa_family, header.ifa_scope, is_self_assigned, header.ifa_flags & IFA_F_TENTATIVE,
                    header.ifa_flags & IFA_F_DEPRECATED);
}

}  // namespace

int common_prefix(const Address& a, const Address& b) {
  const auto [left, right] = std::ranges::mismatch(a.host, b.host);
  const auto bytes = static_cast<int>(left - a.host.begin());
  return 8 * bytes + (left != a.host.end() ? std::countl_zero(static_cast<uint8_t>(*left ^ *right)) : 0);
}

std::optional<std::vector<ListedInterface>> list_interfaces() {
  NetlinkMessage question(ifinfomsg{});
  question.add(IFLA_EXT_MASK, RTEXT_FILTER_SKIP_STATS);
  const auto links = question.ask_for_all(RTM_GETLINK);
  auto addresses = links ? NetlinkMessage(ifaddrmsg{}).ask_for_all(RTM_GETADDR) : std::nullopt;
  if (!addresses) return std::nullopt;
  std::vector<ListedInterface> all;
  std::map<InterfaceIndex, size_t> places;
  for (const NetlinkMessage& link : *links) {
    const auto header = link.header<ifinfomsg>();
    places[header.ifi_index] = all.size();
    all.push_back({static_cast<InterfaceIndex>(header.ifi_index), text_in(link.find(IFLA_IFNAME)),
                   (header.ifi_flags & IFF_LOWER_UP) != 0, hardware_address_in(link)});
  }
  std::ranges::stable_sort(*addresses, {}, drawbacks_of);
  for (const NetlinkMessage& entry : *addresses) {
    const auto place = places.find(entry.header<ifaddrmsg>().ifa_index);
    const std::optional<ListedInterface::Subnet> subnet = subnet_in(entry);
    if (!subnet || place == places.end()) continue;
    auto owner = all.begin() + static_cast<ptrdiff_t>(place->second);
    if (const auto label = entry.find(IFA_LABEL); label && text_in(*label) != owner->name) {
      const ListedInterface alias{owner->index, text_in(*label), owner->has_carrier};
      owner = std::ranges::find(all, alias.name, &ListedInterface::name);
      if (owner == all.end()) owner = all.insert(owner, alias);
    }
    owner->subnets.push_back(*subnet);
  }
  return all;
}

std::vector<ListedInterface> permitted_interfaces() {
  if (std::optional<std::vector<ListedInterface>> all = list_interfaces()) return std::move(*all);
  const bool is_forbidden = errno == EPERM || errno == EACCES || errno == EAFNOSUPPORT || errno == EPROTONOSUPPORT;
  if (!is_forbidden) throw errno_error("cannot list this host's interfaces through netlink");
  return {};
}

InterfaceIndex interface_at(const Address& local, std::span<const ListedInterface> all) {
  const auto is_it = [&](const ListedInterface::Subnet& each) { return each.address.host == local.host; };
  for (const ListedInterface& interface : all) {
    if (std::ranges::any_of(interface.subnets, is_it)) return interface.index;
  }
  return 0;
}

}  // namespace taketurns
