#include "scenario/shares.h"

#include <algorithm>
#include <limits>

#include "scenario/max_min.h"

namespace taketurns {

std::vector<uint32_t> count_crossings(const Scenario& scenario) {
  std::vector<uint32_t> crossings(scenario.links.size());
  for (const Job& job : scenario.jobs) {
    for (const Flow& flow : job.flows) {
      for (const LinkId link : flow.route) ++crossings[link];
    }
  }
  return crossings;
}

void work_out_reference_times(Scenario& scenario) {
  const std::vector<uint32_t> crossings = count_crossings(scenario);
  MaxMin max_min(scenario.links);
  for (Job& job : scenario.jobs) {
    std::vector<const Route*> routes;
    for (const Flow& flow : job.flows) routes.push_back(&flow.route);
    const std::vector<Rate>& alone = max_min.share(routes);

    // The pace of a worker's whole burst that the job's slowest flow allows.
    Rate solo = Rate::bytes_per_second(std::numeric_limits<double>::infinity());
    Rate equal_share = solo;
    for (size_t index = 0; index < job.flows.size(); ++index) {
      const Flow& flow = job.flows[index];
      solo = std::min(solo, alone[index] / flow.part);
      for (const LinkId link : flow.route) {
        equal_share = std::min(equal_share, scenario.links[link].rate / (crossings[link] * flow.part));
      }
    }
    for (Step& step : job.steps) {
      step.solo = step.burst / solo;
      step.equal_share = step.burst / equal_share;
    }
  }
}

}  // namespace taketurns
