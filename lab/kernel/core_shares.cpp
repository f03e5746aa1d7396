#include "kernel/core_shares.h"

#include <sched.h>

#include <algorithm>

#include "os/descriptor.h"

namespace taketurns::kernel {

std::vector<int> cores_from_here() {
  cpu_set_t allowed;
  checked(sched_getaffinity(0, sizeof allowed, &allowed), "cannot read this process's cores");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  std::rotate(cores.begin(), std::ranges::find(cores, sched_getcpu()), cores.end());
  return cores;
}

// Where cores are short, the workers of one job still get different ones, since they are busy together.
std::vector<int> CoreShares::of_worker(WorkerId worker) const {
  if (cores_.size() <= pollers_) return cores_;
  const std::span left = std::span(cores_).subspan(pollers_);
  const Job& job = scenario_.jobs[scenario_.workers[worker].job];
  const size_t count =
      std::max(left.size() / scenario_.workers.size(), std::min<size_t>(job.lanes, left.size() / job.worker_count));
  if (count < 2) return {left.begin(), left.end()};
  std::vector<int> own(count);
  for (size_t index = 0; index < count; ++index) own[index] = left[(worker * count + index) % left.size()];
  return own;
}

void bind_to(const std::vector<int>& cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  checked(sched_setaffinity(0, sizeof set, &set), "cannot choose this process's cores");
}

}  // namespace taketurns::kernel
