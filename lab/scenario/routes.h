// Fixed routes between workers.
#pragma once

#include <map>
#include <mutex>

#include "scenario/router.h"

namespace taketurns {

class Routes {
 public:
  /// Needs the scenario's switches and the links between them, and keeps no reference to it.
  explicit Routes(const Scenario& scenario);

  bool connects(SwitchId from, SwitchId to) const { return everywhere_.connects(from, to); }
  std::vector<LinkId> next_hops(SwitchId here, SwitchId to) const { return everywhere_.next_hops(here, to); }
  Route for_flow(const Worker& source, const Worker& target) const;
  /// See Scenario::route().
  Route between(const Scenario& scenario, const Worker& source, const Worker& target) const;
  /// See Scenario::route_or_bypass().
  Route or_bypass(const Scenario& scenario, const Worker& source, const Worker& target) const;

 private:
  const Router& within_job(const Scenario& scenario, JobId job) const;

  Router everywhere_;
  mutable std::mutex mutex_;
  mutable std::map<JobId, Router> within_jobs_;
};

}  // namespace taketurns
