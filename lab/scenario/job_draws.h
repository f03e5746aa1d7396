// A job's random times. They depend only on the seed, so all its workers, and every way of playing it, agree on them.
#pragma once

#include <cmath>

#include "scenario/scenario.h"

namespace taketurns {

class JobDraws {
 public:
  JobDraws(const Scenario& scenario, const Job& job) : job_(job), random_(Random(scenario.seed).branch(job.name)) {}

  Duration compute_time(uint64_t iteration) const {
    const double jitter = random_.branch("jitter", iteration).gaussian() * to_seconds(job_.jitter);
    return std::max(job_.steps[iteration % job_.steps.size()].compute + from_seconds(jitter), Duration(0));
  }

  /// How long after the job's compute this worker hands over its burst.
  Duration lateness(uint64_t iteration, uint32_t rank) const {
    const double draw = random_.branch("skew", iteration).branch("rank", rank).gaussian();
    return from_seconds(std::abs(draw) * to_seconds(job_.skew));
  }

 private:
  const Job& job_;
  const Random random_;
};

}  // namespace taketurns
