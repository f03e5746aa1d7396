// Chooses interfaces as NCCL's own sockets do.
#include "sockets/nccl_interfaces.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <net/if.h>

#include <algorithm>
#include <filesystem>

#include "base/text.h"
#include "base/variables.h"
#include "os/descriptor.h"
#include "sockets/host_interfaces.h"

namespace taketurns {
namespace {

/// NCCL's syntax: prefixes with commas between them, each up to any colon. A leading ^ excludes them, and a leading =
/// makes them whole names.
class NameList {
 public:
  explicit NameList(std::string_view text) : excludes_(text.starts_with('^')) {
    text.remove_prefix(excludes_ ? 1 : 0);
    are_whole_ = text.starts_with('=');
    for (const std::string_view item : list_items(text.substr(are_whole_ ? 1 : 0))) {
      if (!item.starts_with(':')) items_.push_back(item.substr(0, item.find(':')));
    }
  }

  bool names_in_full(std::string_view name) const { return !excludes_ && std::ranges::count(items_, name) > 0; }
  bool allows(std::string_view name) const {
    const auto matches = [&](std::string_view item) { return are_whole_ ? name == item : name.starts_with(item); };
    return (items_.empty() || std::ranges::any_of(items_, matches)) != excludes_;
  }

 private:
  bool excludes_;
  bool are_whole_ = false;
  std::vector<std::string_view> items_;
};

/// How likely other hosts are to reach an address. The best comes first.
enum class Scope : uint8_t { network, containers, link, host };

struct Candidate : HostInterface {
  Scope scope;
  bool is_running;
};

/// This only asks the routing table, about an address that is reserved for documentation.
bool has_default_route(InterfaceIndex interface, const Address& own) {
  const Address anywhere = Address::resolve(own.is_ipv4() ? "203.0.113.1:9" : "[2001:db8:ffff::1]:9");
  return egress_interface(anywhere, Address()) == interface;
}

// Kubernetes gives pods' links and its tunnels a link-local address or one with no subnet, or puts them on a bridge.
// The NIC of a cloud machine or of a pod may have no subnet either, but it is a device or has the default route.
Scope scope_of(const ListedInterface& interface, const ListedInterface::Subnet& subnet) {
  constexpr InterfaceIndex kLoopback = 1;
  const Address& address = subnet.address;
  if (interface.index == kLoopback) return Scope::host;
  if (address.zone != 0 || (address.is_ipv4() && address.host[12] == 169 && address.host[13] == 254))
    return Scope::link;
  if (NameList("cni,cbr,kube-,weave,antrea-,ovn-k8s,podman").allows(interface.name)) return Scope::containers;
  const bool has_subnet = subnet.prefix_length < 8 * std::ssize(address.host);
  std::error_code unknown;
  const bool is_device = std::filesystem::exists(fmt::format("/sys/class/net/{}/device", interface.name), unknown);
  return has_subnet || is_device || has_default_route(interface.index, address) ? Scope::network : Scope::containers;
}

/// Each interface with its best address of a family that NCCL_SOCKET_FAMILY allows, the running ones first. One of
/// `earlier` that has no such address now, or only a link-local one, keeps the address that it had.
std::vector<Candidate> all_interfaces(const std::vector<HostInterface>& earlier) {
  std::optional<std::vector<ListedInterface>> listed = list_interfaces();
  checked(listed ? 0 : -1, "cannot list the network interfaces");
  for (const auto& [name, address] : earlier) {
    auto known = std::ranges::find(*listed, name, &ListedInterface::name);
    if (known == listed->end()) known = listed->insert(known, {.name = name});
    const auto replaces_it = [is_ipv4 = address.is_ipv4()](const ListedInterface::Subnet& each) {
      return each.address.is_ipv4() == is_ipv4 && each.address.zone == 0;
    };
    if (std::ranges::none_of(known->subnets, replaces_it)) known->subnets.push_back({address});
  }
  const std::string_view only_family = variable("NCCL_SOCKET_FAMILY");
  const auto order = [](const Candidate& each) {
    return std::tuple(each.scope == Scope::link, !each.address.is_ipv4(), each.scope);
  };
  std::vector<Candidate> all;
  for (const ListedInterface& interface : *listed) {
    std::optional<Candidate> best;
    for (const ListedInterface::Subnet& subnet : interface.subnets) {
      if (only_family == (subnet.address.is_ipv4() ? "AF_INET6" : "AF_INET")) continue;
      const bool is_present = subnet.prefix_length != 0;
      const Candidate found{
          {interface.name, subnet.address}, scope_of(interface, subnet), interface.has_carrier && is_present};
      if (!best || order(found) < order(*best)) best = found;
    }
    if (best) all.push_back(*best);
  }
  std::stable_partition(all.begin(), all.end(), std::mem_fn(&Candidate::is_running));
  return all;
}

std::vector<HostInterface> choose(std::vector<Candidate> candidates, const NameList& list) {
  std::erase_if(candidates, [&](const Candidate& each) { return !list.allows(each.name); });
  const auto best = std::ranges::min_element(candidates, {}, &Candidate::scope);
  std::vector<HostInterface> chosen;
  for (const Candidate& each : candidates) {
    if (each.scope == best->scope || list.names_in_full(each.name)) chosen.push_back({each.name, each.address});
  }
  return chosen;
}

std::string names_of(const std::vector<Candidate>& candidates) {
  std::vector<std::string_view> names(candidates.size());
  std::ranges::transform(candidates, names.begin(), &Candidate::name);
  return fmt::format("{}", fmt::join(names, ", "));
}

/// Nothing unless the text is one of this host's addresses.
std::optional<HostInterface> interface_with(const std::string& text) {
  in6_addr number{};
  const bool is_ipv6 = inet_pton(AF_INET6, text.c_str(), &number) == 1;
  if (!is_ipv6 && inet_pton(AF_INET, text.c_str(), &number) != 1) return std::nullopt;
  const Address address = Address::resolve(is_ipv6 ? "[" + text + "]:0" : text + ":0");
  std::array<char, IF_NAMESIZE> name{};
  if (if_indextoname(interface_at(address), name.data()) == nullptr) return std::nullopt;
  return HostInterface{name.data(), address};
}

/// The first interface on the subnet of NCCL_COMM_ID, whatever NCCL_SOCKET_FAMILY says.
std::vector<HostInterface> choose_beside_root() {
  const std::string_view stated = variable("NCCL_COMM_ID");
  if (stated.size() <= 1) return {};
  const Address root = reading("NCCL_COMM_ID", [&] { return Address::resolve(stated); });
  for (const ListedInterface& interface : permitted_interfaces()) {
    for (const ListedInterface::Subnet& subnet : interface.subnets) {
      if (subnet.holds(root) && subnet.address.zone == root.zone) return {{interface.name, subnet.address}};
    }
  }
  return {};
}

std::vector<HostInterface> choose_as_nccl(const std::vector<Candidate>& running) {
  const std::string_view family = variable("NCCL_SOCKET_FAMILY");
  const std::string_view stated = variable("NCCL_SOCKET_IFNAME");
  std::vector<std::string_view> lists{"ib", "^docker,lo,virbr", "docker", "lo", "virbr"};
  if (stated.size() > 1) lists = {stated};
  for (const std::string_view list : lists) {
    std::vector<HostInterface> chosen = choose(running, NameList(list));
    if (chosen.empty() && lists.size() > 1 && list == lists.front()) chosen = choose_beside_root();
    if (!chosen.empty()) return chosen;
  }
  const std::string under = family.empty() ? "" : fmt::format("under NCCL_SOCKET_FAMILY={}, ", family);
  throw Error(ErrorCode::invalid_argument,
              running.empty() ? under + "no network interface is up and has an address"
                              : fmt::format("{}NCCL_SOCKET_IFNAME={} matches none of this host's interfaces: {}", under,
                                            stated, names_of(running)));
}

std::string list_of(std::vector<HostInterface> all, const std::vector<Candidate>& up_or_down) {
  if (const std::string_view stated = variable("NCCL_SOCKET_IFNAME"); stated.size() > 1)
    std::ranges::move(choose(up_or_down, NameList(stated)), std::back_inserter(all));
  std::vector<std::string_view> names;
  for (const HostInterface& each : all) {
    if (names.size() < kMaxNics && std::ranges::count(names, each.name) == 0) names.push_back(each.name);
  }
  return fmt::to_string(fmt::join(names, ","));
}

std::vector<HostInterface> choose_named(const std::vector<Candidate>& running, std::string_view list) {
  std::vector<HostInterface> chosen;
  for (const std::string_view item : list_items(list)) {
    const auto named = std::ranges::find(running, item, &Candidate::name);
    const std::optional<HostInterface> found = named != running.end() ? *named : interface_with(std::string(item));
    if (found && std::ranges::count(chosen, found->name, &HostInterface::name) == 0) chosen.push_back(*found);
  }
  if (!chosen.empty()) return chosen;
  throw Error(ErrorCode::invalid_argument,
              fmt::format("no interface '{}' is up and has an address; there are {}", list, names_of(running)));
}

}  // namespace

InterfaceChoice choose_interfaces(std::string_view named, const std::vector<HostInterface>& earlier) {
  const std::vector<Candidate> all = all_interfaces(earlier);
  std::vector<Candidate> usable = all;
  std::erase_if(usable, [&](const Candidate& each) {
    return !each.is_running && std::ranges::count(earlier, each.name, &HostInterface::name) == 0;
  });
  std::vector<HostInterface> chosen = named.empty() ? choose_as_nccl(usable) : choose_named(usable, named);
  std::stable_partition(chosen.begin(), chosen.end(), [&](const HostInterface& each) {
    const auto found = std::ranges::find(all, each.name, &Candidate::name);
    return found == all.end() || found->is_running;
  });
  return {chosen, named.empty() ? list_of(chosen, all) : std::string(named)};
}

std::vector<HostInterface> nccl_interfaces() { return choose_interfaces({}, {}).interfaces; }

std::string nccl_interface_list() { return choose_interfaces({}, {}).list; }

std::vector<HostInterface> named_interfaces(std::string_view list) {
  if (list.empty()) throw Error(ErrorCode::invalid_argument, "the list of interfaces is empty");
  return choose_interfaces(list, {}).interfaces;
}

}  // namespace taketurns
