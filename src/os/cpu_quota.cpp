#include "os/cpu_quota.h"

#include <algorithm>
#include <fstream>
#include <vector>

namespace taketurns {
namespace {

// Paths are joined as strings, because libstdc++ 12 can crash if an allocation fails while it joins its own.
std::vector<std::string> own_groups(const std::string& root) {
  std::vector<std::string> folders;
  std::ifstream groups(root + "/proc/self/cgroup");
  for (std::string id, controllers, path;
       std::getline(groups, id, ':') && std::getline(groups, controllers, ':') && std::getline(groups, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos) continue;
    const std::string mount = root + (controllers.empty() ? "/sys/fs/cgroup" : "/sys/fs/cgroup/cpu");
    // A container may see its own group at the mount point, whatever the path says, so the walk goes on to there.
    for (;; path.resize(path.rfind('/'))) {
      folders.push_back(mount + path);
      if (!path.starts_with('/')) break;
    }
  }
  return folders;
}

// Version 2 of control groups keeps both numbers in one file. No limit reads as "max" there, and as -1 in version 1.
std::optional<double> quota_of(const std::string& group) {
  double quota = 0;
  double period = 0;
  if (!(std::ifstream(group + "/cpu.max") >> quota >> period)) {
    std::ifstream(group + "/cpu.cfs_quota_us") >> quota;
    std::ifstream(group + "/cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? std::optional(quota / period) : std::nullopt;
}

}  // namespace

std::optional<double> cpu_quota(const std::filesystem::path& root) {
  std::optional<double> tightest;
  for (const std::string& group : own_groups(root.string())) {
    if (const auto quota = quota_of(group)) tightest = std::min(*quota, tightest.value_or(*quota));
  }
  return tightest;
}

uint64_t times_throttled(const std::filesystem::path& root) {
  uint64_t total = 0;
  for (const std::string& group : own_groups(root.string())) {
    std::ifstream counts(group + "/cpu.stat");
    uint64_t count = 0;
    for (std::string name; counts >> name >> count;) total += name == "nr_throttled" ? count : 0;
  }
  return total;
}

}  // namespace taketurns
