#include "lanes/lane_count.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>

namespace taketurns {
namespace {

cpu_set_t affinity_of(pid_t process) {
  cpu_set_t cores;
  if (sched_getaffinity(process, sizeof cores, &cores) != 0) CPU_ZERO(&cores);
  return cores;
}

}  // namespace

int cores_of_this_thread() {
  const cpu_set_t cores = affinity_of(0);
  const int count = CPU_COUNT(&cores);
  return count > 0 ? count : CPU_SETSIZE;  // The call fails only on a machine with more cores than a set holds.
}

CoreBudget CoreBudget::of_this_process() {
  const cpu_set_t own = affinity_of(0);
  cpu_set_t both = affinity_of(getppid());
  CPU_OR(&both, &both, &own);
  const int own_count = cores_of_this_thread();
  return {.own = own_count, .launcher = std::max(own_count, CPU_COUNT(&both)), .quota = cpu_quota()};
}

// The NIC's rate plays no part. Virtual NICs state none or a false one, and a lane that is not needed never starts.
int choose_lanes(const EndpointOptions& options, const CoreBudget& cores, int max_automatic) {
  if (options.lanes < 0 || options.lanes > kMaxLanes) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("lanes is {}, but must be from 0 to {}", options.lanes, kMaxLanes));
  }
  if (options.lanes > 0) return std::min(options.lanes, cores.own);
  const double shared = std::min<double>(cores.launcher, cores.quota.value_or(cores.launcher));
  const auto share = static_cast<int>(shared / std::max(1, options.local_processes));
  return std::clamp(share, 1, std::min(cores.own, max_automatic));
}

}  // namespace taketurns
