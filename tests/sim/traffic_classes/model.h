// Jobs that send slices, as NCCL's proxy does, over lossless links with two weighted classes. Flows share a class
// equally. Rates are fluid, but each slice has its own class, which the plugin's policy and schedule fix ahead of time.
#pragma once

#include <vector>

#include "nccl_classes/burst_policy.h"

namespace taketurns::nccl::classes {

/// Times are in seconds. A size is the time that one link needs for it.
struct ModelJob {
  struct Step {
    double compute;
    int slices;  ///< Of each flow.
  };

  std::vector<Step> steps;
  double slice_size;
  std::vector<std::vector<int>> flows{{0}};  ///< The links of each.
  size_t window = 4;
  double jitter = 0.01;
  double start = 0;
  bool overlaps = false;  ///< The steps are buckets: the job waits for the network only after the last.
  bool yields = true;     ///< Otherwise it sends everything in the high class.
};

struct Outcome {
  double slowdown = 0;     ///< The jobs' mean, over the second half of their iterations.
  double worst_burst = 0;  ///< Its time, over that with an equal share of each link among all flows that ever cross it.
  int bursts = 0;
  double low_part = 0;  ///< The part of a job's slices that were in the low class, on average.
};

/// Plays until every job has done so many iterations.
Outcome play(const std::vector<ModelJob>& jobs, int iterations, uint64_t seed);

}  // namespace taketurns::nccl::classes
