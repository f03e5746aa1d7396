#include "nccl/config.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <memory>

#include "base/text.h"
#include "os/descriptor.h"
#include "taketurns/error.h"

namespace taketurns::nccl {
namespace {

// What NCCL's own sockets report for an interface that states no rate. Only NCCL's planning uses it.
constexpr Rate kAssumedRate = Rate::bits_per_second(10e9);
constexpr int kUsualRanksPerHost = 8;

/// Leaves `value` alone if the variable is unset or blank.
void read(const char* variable, auto& value, const auto& parse) {
  const char* text = std::getenv(variable);
  if (text == nullptr || trimmed(text).empty()) return;
  try {
    value = parse(trimmed(text));
  } catch (const Error& error) {
    throw Error(ErrorCode::invalid_argument, fmt::format("{}: {}", variable, error.what()));
  }
}

int parse_integer(std::string_view text) {
  int value = 0;
  const auto [stop, failure] = std::from_chars(text.begin(), text.end(), value);
  if (failure == std::errc() && stop == text.end()) return value;
  throw Error(ErrorCode::invalid_argument, fmt::format("\"{}\" is not a whole number", text));
}

bool parse_switch(std::string_view text) {
  if (text == "1" || equal_ignoring_case(text, "true")) return true;
  if (text == "0" || equal_ignoring_case(text, "false")) return false;
  throw Error(ErrorCode::invalid_argument, fmt::format("\"{}\" is neither 0 nor 1", text));
}

std::vector<std::string> running_interfaces() {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::vector<std::string> names;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr != nullptr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    const bool usable = (family == AF_INET || family == AF_INET6) && (entry->ifa_flags & IFF_RUNNING) != 0;
    if (usable && std::ranges::count(names, entry->ifa_name) == 0) names.emplace_back(entry->ifa_name);
  }
  return names;
}

/// As NCCL reads NCCL_SOCKET_IFNAME: prefixes with commas between them. A leading ^ excludes them, and a leading =
/// makes them whole names.
bool matches(std::string_view list, std::string_view name) {
  const bool excludes = list.starts_with('^');
  list.remove_prefix(excludes ? 1 : 0);
  const bool whole = list.starts_with('=');
  list.remove_prefix(whole ? 1 : 0);
  while (!list.empty()) {
    const size_t comma = std::min(list.find(','), list.size());
    const std::string_view item = trimmed(list.substr(0, comma));
    if (!item.empty() && (whole ? name == item : name.starts_with(item))) return !excludes;
    list.remove_prefix(std::min(comma + 1, list.size()));
  }
  return excludes;
}

std::vector<std::string> choose_interfaces() {
  const std::vector<std::string> running = running_interfaces();
  std::vector<std::string_view> lists{"ib", "^docker,lo,virbr", "docker", "lo", "virbr"};  // NCCL's own preference.
  read("NCCL_SOCKET_IFNAME", lists, [](std::string_view list) { return std::vector{list}; });
  for (const std::string_view list : lists) {
    std::vector<std::string> chosen = running;
    std::erase_if(chosen, [&](const std::string& name) { return !matches(list, name); });
    if (!chosen.empty()) return chosen;
  }
  if (running.empty()) throw Error(ErrorCode::invalid_argument, "no network interface is up and has an address");
  throw Error(ErrorCode::invalid_argument,
              fmt::format("NCCL_SOCKET_IFNAME={} matches none of this host's interfaces: {}", lists.front(),
                          fmt::join(running, ", ")));
}

Device describe(const std::string& name, Rate stated) {
  std::error_code is_virtual;
  const Address address = Address::of_interface(name);
  const Rate rate = stated > Rate() ? stated : nic_rate_at(address);
  return {name, std::filesystem::canonical("/sys/class/net/" + name + "/device", is_virtual), interface_at(address),
          address, stated == Rate() && rate == kUnknownNicRate ? kAssumedRate : rate};
}

}  // namespace

std::set<std::string> Config::variables() {
  std::set<std::string> found;
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    if (matches("TAKETURNS_,NCCL_SOCKET_IFNAME=,LOCAL_WORLD_SIZE=", *entry)) found.insert(*entry);
  }
  return found;
}

Config Config::from_environment() {
  Config config;
  Settings& settings = config.settings;
  read("TAKETURNS_POLICY", settings.policy, parse_policy);
  read("TAKETURNS_NIC_RATE", settings.nic_rate, parse_rate);
  read("TAKETURNS_MTU", settings.mtu, parse_bytes);
  read("TAKETURNS_QUEUE_BUDGET", settings.queue_budget, parse_duration);
  read("TAKETURNS_PATHS", settings.paths, parse_integer);
  read("TAKETURNS_ACK_DSCP", settings.ack_dscp, parse_integer);
  read("TAKETURNS_GSO", settings.gso, parse_switch);
  read("TAKETURNS_SHARED_MEMORY", settings.shared_memory.emplace(true), parse_switch);
  read("TAKETURNS_PORTS", settings.ports, parse_port_range);
  read("TAKETURNS_LANES", config.lanes, parse_integer);
  config.local_processes = kUsualRanksPerHost;
  read("LOCAL_WORLD_SIZE", config.local_processes, parse_integer);
  if (settings.ports.first != 0) settings.ports.endpoints = config.local_processes;
  read("TAKETURNS_KEY_FILE", config.shared_key, Key::from_file);
  read("TAKETURNS_SILENCE", config.silence, parse_duration);
  read("TAKETURNS_TRUST_CLOSED_PORTS", config.trust_closed_ports, parse_switch);
  for (const std::string& name : choose_interfaces()) config.devices.push_back(describe(name, settings.nic_rate));
  return config;
}

}  // namespace taketurns::nccl
