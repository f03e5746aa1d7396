#include "group/host_id.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "durable/digest.h"
#include "sockets/socket_address.h"

namespace taketurns::collective {

// Clones of a running virtual machine have the same boot and namespace, so the addresses count too. Those of IPv6 are
// left out, since temporary ones come and go.
uint64_t host_id() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code unreadable;
  const std::string space = std::filesystem::read_symlink("/proc/thread-self/ns/net", unreadable);
  std::set<std::string> addresses;
  for (const auto& [interface, address] : interface_addresses()) {
    if (address.is_ipv4()) addresses.insert(to_string(address));
  }
  const std::string text = fmt::format("{} {} {} {}", boot, space, geteuid(), addresses);
  return extend_crc(0, std::as_bytes(std::span(text))) | 1;
}

}  // namespace taketurns::collective
