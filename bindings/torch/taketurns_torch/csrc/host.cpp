#include "host.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/in.h>
#include <taketurns/address.h>
#include <taketurns/error.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <system_error>

namespace taketurns::pytorch {
namespace {

bool is_ip(const sockaddr* address) {
  return address != nullptr && (address->sa_family == AF_INET || address->sa_family == AF_INET6);
}

std::string host_of(const sockaddr* address) {
  char text[NI_MAXHOST] = "";
  const socklen_t size = address->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
  getnameinfo(address, size, text, sizeof text, nullptr, 0, NI_NUMERICHOST);
  constexpr std::string_view kMappedIpv4 = "::ffff:";
  return std::string_view(text).starts_with(kMappedIpv4) ? text + kMappedIpv4.size() : text;
}

// Linux lists the addresses of the narrowest scope first, which other hosts may not reach.
void put_best_first(const std::string& interface, std::vector<std::string>& hosts) try {
  const std::string best = to_string(Address::of_interface(interface));
  std::ranges::stable_partition(
      hosts, [&](const std::string& host) { return best == host + ":0" || best == "[" + host + "]:0"; });
} catch (const Error&) {  // It has no usable address, or has just gone.
}

}  // namespace

std::map<std::string, std::vector<std::string>> addresses_by_interface() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) throw std::system_error(errno, std::generic_category(), "taketurns: getifaddrs");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first, freeifaddrs);
  std::map<std::string, std::vector<std::string>> found;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if ((entry->ifa_flags & IFF_UP) != 0 && is_ip(entry->ifa_addr)) {
      found[entry->ifa_name].push_back(host_of(entry->ifa_addr));
    }
  }
  for (auto& [interface, hosts] : found) {
    if (hosts.size() > 1 && !hosts.front().starts_with("127.")) put_best_first(interface, hosts);
  }
  return found;
}

std::vector<std::pair<std::string, std::string>> connections_to_port(uint16_t port) {
  std::vector<std::pair<std::string, std::string>> found;
  std::error_code no_proc;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", no_proc)) {
    const int descriptor = std::stoi(entry.path().filename());
    sockaddr_in6 storage{};  // Its port lies where an IPv4 address has its own.
    auto* const address = reinterpret_cast<sockaddr*>(&storage);
    socklen_t size = sizeof storage;
    if (getpeername(descriptor, address, &size) != 0 || !is_ip(address) || ntohs(storage.sin6_port) != port) continue;
    const std::string far = host_of(address);
    if (getsockname(descriptor, address, &size) == 0) found.emplace_back(host_of(address), far);
  }
  return found;
}

}  // namespace taketurns::pytorch
