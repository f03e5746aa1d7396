// Scenarios that differ only in which jobs adopt a policy.
#pragma once

#include <set>
#include <string>

#include "scenario/scenario.h"

namespace taketurns {

/// Whether the two have the same fabric, jobs and events at the same scale, so that runs of them can be compared. They
/// may differ in policies, seeds, comments and the use of `count`.
bool same_workload(const Scenario& a, const Scenario& b);

/// The same scenario, with a text of its own in which every job but `adopters` keeps to the fair policy. A job that has
/// a policy of its own keeps that.
Scenario with_adopters(const Scenario& scenario, const std::set<JobId>& adopters);

/// Whether `baseline` is `scenario` with each job on the fair policy, but for those that keep one of their own in both.
bool is_fair_twin(const Scenario& baseline, const Scenario& scenario);

}  // namespace taketurns
