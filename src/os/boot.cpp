#include "os/boot.h"

#include <ctime>
#include <fstream>
#include <random>

#include "durable/digest.h"

namespace taketurns {
namespace {

std::string read_text(const char* path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  return text;
}

}  // namespace

uint64_t read_boot() {
  const std::string id = read_text("/proc/sys/kernel/random/boot_id");
  if (id.empty()) {
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>(1)(device);
  }
  // A time namespace shifts the time since boot.
  return crc_of(id + read_text("/proc/self/timens_offsets")) | 1;
}

Duration time_since_boot() {
  timespec up{};
  ::clock_gettime(CLOCK_BOOTTIME, &up);
  return std::chrono::seconds(up.tv_sec) + std::chrono::nanoseconds(up.tv_nsec);
}

}  // namespace taketurns
