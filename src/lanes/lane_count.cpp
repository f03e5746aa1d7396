#include "lanes/lane_count.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>

namespace taketurns {
namespace {

// The serving thread cannot keep more lanes than this busy.
constexpr int kMaxAutomaticLanes = 8;

cpu_set_t affinity_of(pid_t process) {
  cpu_set_t cores;
  if (sched_getaffinity(process, sizeof cores, &cores) != 0) CPU_ZERO(&cores);
  return cores;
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

int cores_of_this_thread() {
  const cpu_set_t cores = affinity_of(0);
  const int count = CPU_COUNT(&cores);
  return count > 0 ? count : CPU_SETSIZE;  // The call fails only on a machine with more cores than a set holds.
}

// Paths are joined as strings, because libstdc++ 12 can crash if an allocation fails while it joins its own.
std::optional<double> cpu_quota(const std::filesystem::path& root) {
  std::optional<double> tightest;
  std::ifstream groups(root.string() + "/proc/self/cgroup");
  for (std::string id, controllers, path;
       std::getline(groups, id, ':') && std::getline(groups, controllers, ':') && std::getline(groups, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos) continue;
    const std::string mount = root.string() + (controllers.empty() ? "/sys/fs/cgroup" : "/sys/fs/cgroup/cpu");
    // A container may see its own group at the mount point, whatever the path says, so the walk goes on to there.
    for (;; path.resize(path.rfind('/'))) {
      if (const auto quota = quota_of(mount + path)) tightest = std::min(*quota, tightest.value_or(*quota));
      if (!path.starts_with('/')) break;
    }
  }
  return tightest;
}

CoreBudget CoreBudget::of_this_process() {
  const cpu_set_t own = affinity_of(0);
  cpu_set_t both = affinity_of(getppid());
  CPU_OR(&both, &both, &own);
  const int own_count = cores_of_this_thread();
  return {.own = own_count, .launcher = std::max(own_count, CPU_COUNT(&both)), .quota = cpu_quota()};
}

// The NIC's rate plays no part. Virtual NICs state none or a false one, and a lane that is not needed never starts.
int choose_lanes(const EndpointOptions& options, const CoreBudget& cores) {
  if (options.lanes < 0 || options.lanes > kMaxLanes) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("lanes is {}, but must be from 0 to {}", options.lanes, kMaxLanes));
  }
  if (options.lanes > 0) return std::min(options.lanes, cores.own);
  const double shared = std::min<double>(cores.launcher, cores.quota.value_or(cores.launcher));
  const auto share = static_cast<int>(shared / std::max(1, options.local_processes));
  return std::clamp(share, 1, std::min(cores.own, kMaxAutomaticLanes));
}

}  // namespace taketurns
