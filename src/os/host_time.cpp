#include "os/host_time.h"

#include <ctime>
#include <fstream>

#include "durable/digest.h"

namespace taketurns {
namespace {

std::string read_text(const char* path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  return text;
}

}  // namespace

uint32_t read_boot() {
  const std::string id = read_text("/proc/sys/kernel/random/boot_id");
  if (id.empty()) return 0;
  // A time namespace shifts the time since boot.
  const std::string name = id + read_text("/proc/self/timens_offsets");
  return static_cast<uint32_t>(extend_crc(0, std::as_bytes(std::span(name))) % HostTime::kMaxBoot) + 1;
}

HostTime read_host_time(uint32_t boot) {
  timespec up{};
  ::clock_gettime(CLOCK_BOOTTIME, &up);
  return {std::chrono::system_clock::now().time_since_epoch(),
          std::chrono::seconds(up.tv_sec) + std::chrono::nanoseconds(up.tv_nsec), boot};
}

}  // namespace taketurns
