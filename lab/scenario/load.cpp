#include "scenario/load.h"

#include <algorithm>
#include <cmath>

#include "scenario/ideal_routing.h"

namespace taketurns {
namespace {

// For each flow, as the simulator counts them with bursts of one byte.
constexpr double kControlPacketsPerBurst = 5;
constexpr double kControlPacketsPerSecond = 32;

}  // namespace

Load offered_load(const Scenario& scenario) {
  Load load{.links = std::vector<Rate>(scenario.links.size())};
  IdealRouting routing(scenario);
  for (const Job& job : scenario.jobs) {
    Bytes cycle;
    for (const Step& step : job.steps) cycle += step.burst;
    const Bytes mean_burst = cycle * (1 / static_cast<double>(job.steps.size()));
    const Duration iteration = std::max(job.solo_iteration(), 2 * scenario.delay + Duration(1));
    const double seconds = std::max(0.0, to_seconds(job.stop - job.start));
    const double iterations = seconds / to_seconds(iteration);
    for (const Flow& flow : job.flows) {
      const Bytes size = flow.share_of(mean_burst);
      load.packets += iterations * std::ceil(size / scenario.mtu);
      load.control_packets += iterations * kControlPacketsPerBurst + seconds * kControlPacketsPerSecond;
      for (const auto [link, part] : routing.possible(flow))
        load.links[link] = load.links[link] + size / iteration * part;
    }
  }
  return load;
}

}  // namespace taketurns
