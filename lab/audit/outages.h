// Which events take a flow or a job down.
#pragma once

#include <vector>

#include "workload/record.h"

namespace taketurns {

/// Times in a record count as equal when they are this close.
inline constexpr Duration kRounding = std::chrono::milliseconds(1);
/// What a job is given to get going again after a repair.
inline constexpr Duration kRecoveryTime = std::chrono::seconds(5);

/// How much longer or shorter than `time` a worker may wait, because the scenario makes its clock drift.
inline Duration drift_over(const Scenario& scenario, Duration time) {
  const double drift = scenario.noise.clock_drift_ppm * 1e-6;
  return from_seconds(to_seconds(time) * drift / (1 - drift));
}

inline Duration end_of(const Event& event) { return event.until.value_or(kForever); }
/// The share of packets that a degraded link loses or corrupts.
inline double spoiled_share(const Event& event) { return event.impairment.loss + event.impairment.corrupt; }
/// Nothing gets through in either direction.
bool is_total(const Event& event);

bool hits_worker(const Event& event, WorkerId worker);
/// It hits either end, or a switch or cable of the route, and is more than a lightly degraded link.
bool takes_down(const Scenario& scenario, const Event& event, const Job& job, const Flow& flow);

/// The events that take down one job's own workers or path, in order of time.
class Outages {
 public:
  Outages(const Scenario& scenario, const Job& job);

  const std::vector<const Event*>& events() const { return events_; }
  bool excuse(const Burst& burst) const;

 private:
  std::vector<const Event*> events_;
};

}  // namespace taketurns
