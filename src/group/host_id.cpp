#include "group/host_id.h"

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "durable/digest.h"
#include "os/descriptor.h"
#include "sockets/host_interfaces.h"

namespace taketurns::collective {
namespace {

/// Containers' links and NICs that are added come later.
std::vector<std::byte> oldest_hardware_address() {
  ListedInterface oldest{std::numeric_limits<InterfaceIndex>::max()};
  for (const ListedInterface& each : permitted_interfaces()) {
    if (!each.hardware_address.empty() && each.index < oldest.index) oldest = each;
  }
  return oldest.hardware_address;
}

}  // namespace

// Clones of a running virtual machine have the same boot and namespace, so a NIC counts too. IP addresses do not, since
// they come and go while a job's ranks start.
uint64_t host_id() {
  std::string boot;
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot) && (errno == EMFILE || errno == ENFILE))
    throw errno_error("cannot read this host's boot ID");
  std::error_code unreadable;
  const std::string space = std::filesystem::read_symlink("/proc/thread-self/ns/net", unreadable);
  const std::string text = fmt::format("{} {} {}", boot, space, geteuid());
  return extend_crc(crc_of(text), oldest_hardware_address()) | 1;
}

}  // namespace taketurns::collective
