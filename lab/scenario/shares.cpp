#include "scenario/shares.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "scenario/limits.h"
#include "scenario/max_min.h"
#include "taketurns/error.h"

namespace taketurns {
namespace {

constexpr Rate kUnlimited = Rate::bytes_per_second(std::numeric_limits<double>::infinity());

/// The pace of a worker's whole burst that the job's slowest flow allows, with the fabric to itself.
Rate solo_pace(const Job& job, Balancing balancing, Ways& ways, MaxMin& max_min) {
  std::vector<Way> own;
  std::vector<const Way*> sending;
  own.reserve(job.flows.size());
  sending.reserve(job.flows.size());
  for (const Flow& flow : job.flows) sending.push_back(&own.emplace_back(ways.of(flow, balancing)));
  const std::vector<Rate>& rates = max_min.share(sending);
  Rate pace = kUnlimited;
  for (size_t index = 0; index < rates.size(); ++index) pace = std::min(pace, rates[index] / job.flows[index].part);
  return pace;
}

void refuse_vast_spreads(const Scenario& scenario, Ways& ways) {
  size_t hops = 0;
  for (const Job& job : scenario.jobs) {
    for (const Flow& flow : job.flows) {
      hops += ways.possible(flow).size();
      if (hops <= scenario_limits::kHops) continue;
      throw Error(
          ErrorCode::invalid_argument,
          fmt::format("{}: with routing = \"ecmp\", the links that each flow may cross can add up to {} at most",
                      scenario.name, scenario_limits::kHops));
    }
  }
}

}  // namespace

std::vector<double> count_crossings(const Scenario& scenario, Ways& ways, Balancing balancing,
                                    const EventList& avoided) {
  std::vector<double> crossings(scenario.links.size());
  for (const Job& job : scenario.jobs) {
    for (const Flow& flow : job.flows) {
      for (const auto [link, part] : ways.of(flow, balancing, avoided)) crossings[link] += part;
    }
  }
  return crossings;
}

EqualShares::EqualShares(const Scenario& scenario, Ways& ways, EventList avoided)
    : ways_(ways), avoided_(std::move(avoided)) {
  for (const Balancing balancing : balancings(scenario)) {
    crossings_.emplace_back(balancing, count_crossings(scenario, ways, balancing, avoided_));
  }
}

Rate EqualShares::pace(const Job& job, const std::function<Rate(LinkId)>& rate_of) const {
  Rate pace = kUnlimited;
  for (const auto& [balancing, crossings] : crossings_) {
    for (const Flow& flow : job.flows) {
      for (const Crossing& crossing : ways_.of(flow, balancing, avoided_)) {
        pace = std::min(pace, rate_of(crossing.link) / (crossings[crossing.link] * flow.part));
      }
    }
  }
  return pace;
}

void work_out_reference_times(Scenario& scenario) {
  Ways ways(scenario);
  if (scenario.routing == Routing::ecmp) refuse_vast_spreads(scenario, ways);
  const EqualShares equal_shares(scenario, ways);
  MaxMin max_min(scenario.links);
  for (Job& job : scenario.jobs) {
    Rate solo;
    for (const Balancing balancing : balancings(scenario))
      solo = std::max(solo, solo_pace(job, balancing, ways, max_min));
    const Rate equal_share = equal_shares.pace(job, [&](LinkId link) { return scenario.links[link].rate; });
    for (Step& step : job.steps) {
      step.solo = step.burst / solo;
      step.equal_share = step.burst / equal_share;
    }
  }
}

}  // namespace taketurns
