#include "sockets/host_nics.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "base/text.h"
#include "base/variables.h"
#include "sockets/host_interfaces.h"
#include "sockets/netlink.h"
#include "sockets/socket_address.h"

namespace taketurns {
namespace {

constexpr size_t kMaxWays = 1 << 18;

bool shares_ipv4_subnet(const ListedInterface& own, std::span<const ListedInterface> all) {
  const auto is_in_own_subnet = [&](const ListedInterface::Subnet& other) {
    return std::ranges::any_of(own.subnets, [&](const ListedInterface::Subnet& each) {
      return each.address.is_ipv4() && each.holds(other.address);
    });
  };
  return std::ranges::any_of(all, [&](const ListedInterface& other) {
    return other.name != own.name && std::ranges::any_of(other.subnets, is_in_own_subnet);
  });
}

int ipv4_setting(const std::string& interface, std::string_view name) {
  int greatest = 0;
  for (const std::string_view scope : {std::string_view(interface), std::string_view("all")}) {
    int value = 0;
    std::ifstream(fmt::format("/proc/sys/net/ipv4/conf/{}/{}", scope, name)) >> value;
    greatest = std::max(greatest, value);
  }
  return greatest;
}

/// One address of each family. A link-local one is tied to its NIC, and so stands in for an IPv4 address that is not.
std::vector<Address> addresses_for_peers(const std::vector<Address>& all, bool is_ipv4_ambiguous, bool prefers_ipv4) {
  std::vector<Address> chosen;
  const auto add_first = [&](auto is_of_kind) {
    if (const auto found = std::ranges::find_if(all, is_of_kind); found != all.end()) chosen.push_back(*found);
  };
  if (is_ipv4_ambiguous || std::ranges::all_of(all, is_link_local)) add_first(is_link_local);
  for (const bool is_ipv4 : {prefers_ipv4, !prefers_ipv4})
    add_first([is_ipv4](const Address& each) { return each.is_ipv4() == is_ipv4 && !is_link_local(each); });
  return chosen;
}

}  // namespace

// By default Linux answers ARP for any of its addresses on every NIC of a subnet, so a peer's packets for them all may
// come by one NIC, and be lost with it. A strict reverse-path filter lets only one of those NICs receive.
bool confuses_nics_on_a_subnet(const std::string& interface) {
  return ipv4_setting(interface, "arp_filter") == 0 &&
         (ipv4_setting(interface, "arp_ignore") == 0 || ipv4_setting(interface, "rp_filter") == 1);
}

std::vector<std::string> chosen_interfaces(std::string_view interfaces, const Address& listen) {
  const bool is_stated = !list_items(interfaces).empty();
  const std::string_view text = is_stated ? trimmed(interfaces) : variable("TAKETURNS_INTERFACE");
  if (list_items(text).empty()) return {};
  // One name in the variable changes nothing for an endpoint with an address, whatever the host has.
  if (!is_stated && list_items(text).size() == 1 && !is_wildcard(listen)) return {};
  const auto present = interface_addresses(IfUnknown::fail);
  std::vector<std::string> names;
  for (const std::string_view item : list_items(text)) {
    std::string name(item);
    for (const auto& [interface, address] : present) {
      const std::string written = to_string(address);
      if (written == fmt::format("{}:0", item) || written == fmt::format("[{}]:0", item)) name = interface;
    }
    if (std::ranges::count(names, name) == 0) names.push_back(std::move(name));
  }
  std::set<std::string> usable;
  bool has_any = false;
  bool has_listen = is_wildcard(listen);
  for (const auto& [interface, address] : present) {
    usable.insert(interface);
    const bool is_named = std::ranges::count(names, interface) > 0;
    has_any |= is_named;
    has_listen |= is_named && address.host == listen.host;
  }
  if (!has_listen && !is_stated) return {};
  const auto require = [&](bool condition, const std::string& cause) {
    if (condition) return;
    throw Error(ErrorCode::invalid_argument, is_stated ? cause : "TAKETURNS_INTERFACE: " + cause);
  };
  require(names.size() <= kMaxNics, fmt::format("an endpoint can use at most {} interfaces", kMaxNics));
  require(has_any, fmt::format("no interface {:?} has an address; these do: {}", text, fmt::join(usable, ", ")));
  // An address that no interface has now may come back with its NIC.
  require(has_listen || (names.size() > 1 && interface_at(listen) == 0),
          fmt::format("{} is not an address of {:?}", to_string(listen), text));
  if (names.size() == 1 && !is_wildcard(listen)) names.clear();
  return names;
}

HostNics::HostNics(const std::vector<std::string>& names, const Address& listen, double slow_motion)
    : listen_(listen), slow_motion_(slow_motion), interfaces_(names.size()) {
  for (const std::string& name : names) statuses_.push_back({name});
  read();
}

bool HostNics::refresh() {
  is_stale_ |= changes_.take(std::chrono::steady_clock::now());
  if (!is_stale_) return false;
  read();
  return true;
}

void HostNics::read() {
  const NetlinkSocketUse use(netlink_);
  const std::optional<std::vector<ListedInterface>> all = list_interfaces();
  if (!all) return;
  ways_.clear();
  for (size_t nic = 0; nic < statuses_.size(); ++nic) {
    NicStatus& status = statuses_[nic];
    const auto found = std::ranges::find(*all, status.name, &ListedInterface::name);
    const ListedInterface listed = found != all->end() ? *found : ListedInterface{};
    Interface& interface = interfaces_[nic] = {listed.index};
    for (const ListedInterface::Subnet& subnet : listed.subnets) {
      const Address own = subnet.address.with_port(listen_.port);
      interface.addresses.insert(own.host == listen_.host ? interface.addresses.begin() : interface.addresses.end(),
                                 own);
    }
    const NicState state = interface.index == 0                                       ? NicState::missing
                           : !listed.has_carrier                                      ? NicState::down
                           : interface.addresses.empty() || has_lost_its_address(nic) ? NicState::no_address
                                                                                      : NicState::up;
    if (state == NicState::up && (status.state != state || status.rate == Rate())) {
      const Rate rate = nic_rate_of(interface.index);
      status.rate = rate != kUnknownNicRate ? rate * slow_motion_ : Rate();
    }
    status.state = state;
    interface.is_ipv4_ambiguous = shares_ipv4_subnet(listed, *all) && confuses_nics_on_a_subnet(status.name);
    if (state == NicState::up || status.addresses.empty())
      status.addresses = addresses_for_peers(interface.addresses, interface.is_ipv4_ambiguous, listen_.is_ipv4());
  }
  is_stale_ = false;
}

// A NIC keeps its link-local address when it loses the one that it was given.
bool HostNics::has_lost_its_address(size_t nic) const {
  return std::ranges::all_of(interfaces_[nic].addresses, is_link_local) &&
         !std::ranges::all_of(statuses_[nic].addresses, is_link_local);
}

HostNics::Way& HostNics::way_of(const Rail& rail) {
  const std::pair key(rail.nic, Address{rail.host, 0, rail.nic == kAnyNic ? rail.zone : 0});
  if (const auto known = ways_.find(key); known != ways_.end()) return known->second;
  if (ways_.size() >= kMaxWays) ways_.clear();
  const NetlinkSocketUse use(netlink_);
  const Way way = find_way(rail);
  if (use.has_failed()) changes_.repeat();
  return ways_[key] = way;
}

HostNics::Way HostNics::find_way(const Rail& rail) {
  if (rail.nic == kAnyNic) {
    for (size_t nic = 0; nic < statuses_.size(); ++nic) {
      const Way& way = way_of({rail, static_cast<NicIndex>(nic)});
      if (way.reach == Reach::direct && (rail.zone == 0 || rail.zone == way.interface)) return way;
    }
    return {is_link_local(rail) && rail.zone == 0 ? Reach::none : Reach::indirect};
  }
  const auto& [index, addresses, is_ipv4_ambiguous] = interfaces_[rail.nic];
  const auto likeness = [&](const Address& own) {
    return own.is_ipv4() == rail.is_ipv4() && is_link_local(own) == is_link_local(rail) ? common_prefix(own, rail) : -1;
  };
  const auto source = std::ranges::max_element(addresses, {}, likeness);
  if (source == addresses.end() || likeness(*source) < 0) return {};
  if (source->host == rail.host) return {Reach::indirect, source->zone, *source};
  const Reach reach = statuses_[rail.nic].state == NicState::up ? reach_by(rail, *source, index) : Reach::none;
  // A reply needs its source even where it must leave by another interface.
  return {reach, reach != Reach::none || is_link_local(rail) ? index : 0, *source};
}

NicIndex HostNics::nic_at(const Address& local) const {
  const auto is_it = [&](const Address& own) {
    return own.host == local.host && (own.zone == local.zone || local.zone == 0 || own.zone == 0);
  };
  for (size_t nic = 0; nic < interfaces_.size(); ++nic) {
    if (std::ranges::any_of(interfaces_[nic].addresses, is_it)) return static_cast<NicIndex>(nic);
  }
  return kAnyNic;
}

std::vector<std::string> HostNics::warnings() const {
  const auto is_confused = [](const Interface& each) {
    return each.is_ipv4_ambiguous && std::ranges::none_of(each.addresses, is_link_local);
  };
  if (std::ranges::count_if(interfaces_, is_confused) < 2) return {};
  return {
      "this host's NICs share an IPv4 subnet and have no IPv6, so Linux may take in all packets by one of them, and "
      "lose "
      "them with it. To part them: sysctl -w net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.arp_announce=2 "
      "net.ipv4.conf.all.rp_filter=2"};
}

Rate HostNics::rate_of(NicIndex nic) const {
  const auto states_none = [](const NicStatus& each) { return each.state == NicState::up && each.rate == Rate(); };
  const bool is_known = nic != kAnyNic && statuses_[nic].rate > Rate() && std::ranges::none_of(statuses_, states_none);
  return is_known ? statuses_[nic].rate : kUnknownNicRate;
}

}  // namespace taketurns
