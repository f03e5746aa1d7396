#include "group/host_id.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netpacket/packet.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "durable/digest.h"

namespace taketurns::collective {
namespace {

/// The link-layer address of the interface that was made first. Containers' bridges and NICs that are added come later.
std::string oldest_hardware_address() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::map<int, std::string> by_index;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const auto* link = reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr);
    if (link == nullptr || link->sll_family != AF_PACKET || (entry->ifa_flags & (IFF_LOOPBACK | IFF_NOARP)) != 0)
      continue;
    by_index[link->sll_ifindex].assign(reinterpret_cast<const char*>(link->sll_addr), link->sll_halen);
  }
  return by_index.empty() ? "" : by_index.begin()->second;
}

}  // namespace

// Clones of a running virtual machine have the same boot and namespace, so a NIC counts too. IP addresses do not, since
// they come and go while a job's ranks start.
uint64_t host_id() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code unreadable;
  const std::string space = std::filesystem::read_symlink("/proc/thread-self/ns/net", unreadable);
  const std::string text = fmt::format("{} {} {} {}", boot, space, geteuid(), oldest_hardware_address());
  return extend_crc(0, std::as_bytes(std::span(text))) | 1;
}

}  // namespace taketurns::collective
