// Chooses interfaces as NCCL's own sockets do.
#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <filesystem>
#include <memory>

#include "base/text.h"
#include "base/variables.h"
#include "os/descriptor.h"
#include "sockets/route.h"
#include "sockets/socket_address.h"
#include "taketurns/environment.h"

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
enum class Reach : uint8_t { network, containers, link, host };

struct Candidate : HostInterface {
  Reach reach;
};

/// This only asks the routing table, about an address that is reserved for documentation.
bool has_default_route(const ifaddrs& entry, const Address& own) {
  const Address anywhere = Address::resolve(own.is_ipv4() ? "203.0.113.1:9" : "[2001:db8:ffff::1]:9");
  return egress_interface(anywhere, Address()) == if_nametoindex(entry.ifa_name);
}

// Kubernetes gives pods' links and its tunnels a link-local address or one with no subnet, or puts them on a bridge.
// The NIC of a cloud machine or of a pod may have no subnet either, but it is a device or has the default route.
Reach reach_of(const ifaddrs& entry, const Address& address) {
  if ((entry.ifa_flags & IFF_LOOPBACK) != 0) return Reach::host;
  if (address.zone != 0 || (address.is_ipv4() && address.host[12] == 169 && address.host[13] == 254))
    return Reach::link;
  if (NameList("cni,cbr,kube-,weave,antrea-,ovn-k8s,podman").allows(entry.ifa_name)) return Reach::containers;
  const bool has_subnet = entry.ifa_netmask == nullptr || to_address(entry.ifa_netmask).host.back() != UINT8_MAX;
  std::error_code unknown;
  const bool is_device = std::filesystem::exists(fmt::format("/sys/class/net/{}/device", entry.ifa_name), unknown);
  return has_subnet || is_device || has_default_route(entry, address) ? Reach::network : Reach::containers;
}

/// Each running interface, with its best address of a family that NCCL_SOCKET_FAMILY allows.
std::vector<Candidate> running_interfaces(std::string_view only_family, bool or_down = false) {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  const auto order = [](const Candidate& each) {
    return std::tuple(each.reach == Reach::link, !each.address.is_ipv4(), each.reach);
  };
  std::vector<Candidate> running;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr != nullptr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    const bool is_allowed =
        (family == AF_INET && only_family != "AF_INET6") || (family == AF_INET6 && only_family != "AF_INET");
    if (!is_allowed || ((entry->ifa_flags & IFF_RUNNING) == 0 && !or_down)) continue;
    const Address address = to_address(entry->ifa_addr);
    const Candidate found{{entry->ifa_name, address}, reach_of(*entry, address)};
    if (const auto known = std::ranges::find(running, found.name, &Candidate::name); known == running.end()) {
      running.push_back(found);
    } else if (order(found) < order(*known)) {
      *known = found;
    }
  }
  return running;
}

std::vector<HostInterface> choose(std::vector<Candidate> candidates, const NameList& list) {
  std::erase_if(candidates, [&](const Candidate& each) { return !list.allows(each.name); });
  const auto best = std::ranges::min_element(candidates, {}, &Candidate::reach);
  std::vector<HostInterface> chosen;
  for (const Candidate& each : candidates) {
    if (each.reach == best->reach || list.names_in_full(each.name)) chosen.push_back({each.name, each.address});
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

}  // namespace

std::vector<HostInterface> nccl_interfaces() {
  const std::string_view family = variable("NCCL_SOCKET_FAMILY");
  const std::string_view stated = variable("NCCL_SOCKET_IFNAME");
  const std::vector<Candidate> running = running_interfaces(family);
  std::vector<std::string_view> lists{"ib", "^docker,lo,virbr", "docker", "lo", "virbr"};
  if (stated.size() > 1) lists = {stated};
  for (const std::string_view list : lists) {
    if (auto chosen = choose(running, NameList(list)); !chosen.empty()) return chosen;
  }
  const std::string under = family.empty() ? "" : fmt::format("under NCCL_SOCKET_FAMILY={}, ", family);
  throw Error(ErrorCode::invalid_argument,
              running.empty() ? under + "no network interface is up and has an address"
                              : fmt::format("{}NCCL_SOCKET_IFNAME={} matches none of this host's interfaces: {}", under,
                                            stated, names_of(running)));
}

std::string nccl_interface_list() {
  std::vector<HostInterface> all = nccl_interfaces();
  if (const std::string_view stated = variable("NCCL_SOCKET_IFNAME"); stated.size() > 1)
    std::ranges::move(choose(running_interfaces(variable("NCCL_SOCKET_FAMILY"), true), NameList(stated)),
                      std::back_inserter(all));
  std::vector<std::string_view> names;
  for (const HostInterface& each : all) {
    if (names.size() < kMaxNics && std::ranges::count(names, each.name) == 0) names.push_back(each.name);
  }
  return fmt::to_string(fmt::join(names, ","));
}

std::vector<HostInterface> named_interfaces(std::string_view list) {
  const std::vector<Candidate> running = running_interfaces(variable("NCCL_SOCKET_FAMILY"));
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

}  // namespace taketurns
