// Ideal shares of links, and the reference times that follow from them.
#pragma once

#include <functional>
#include <vector>

#include "scenario/ideal_routing.h"

namespace taketurns {

/// For each link, how many flows ever cross it. A flow that is spread counts by its part there.
std::vector<double> count_crossings(const Scenario& scenario, IdealRouting& routing, Balancing balancing,
                                    const EventList& avoided = {});

/// Splits every link equally among all the flows that ever cross it.
class EqualShares {
 public:
  /// Spread flows go round `avoided`.
  EqualShares(const Scenario& scenario, IdealRouting& routing, EventList avoided = {});

  /// The pace of a worker's whole burst that the job's slowest flow allows, under the slower balancing.
  Rate pace(const Job& job, const std::function<Rate(LinkId)>& rate_of) const;

 private:
  IdealRouting& routing_;
  EventList avoided_;
  std::vector<std::pair<Balancing, std::vector<double>>> crossings_;
};

/// Fills in every Step's solo and equal-share time.
void compute_reference_times(Scenario& scenario);

}  // namespace taketurns
