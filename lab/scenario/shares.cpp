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
Rate solo_pace(const Job& job, Balancing balancing, IdealRouting& routing, MaxMin& max_min) {
  std::vector<FlowLinks> own;
  std::vector<const FlowLinks*> sending;
  own.reserve(job.flows.size());
  sending.reserve(job.flows.size());
  for (const Flow& flow : job.flows) sending.push_back(&own.emplace_back(routing.of(flow, balancing)));
  const std::vector<Rate>& rates = max_min.share(sending);
  Rate pace = kUnlimited;
  for (size_t index = 0; index < rates.size(); ++index) pace = std::min(pace, rates[index] / job.flows[index].part);
  return pace;
}

void refuse_vast_spreads(const Scenario& scenario, IdealRouting& routing) {
  size_t hops = 0;
  for (const Job& job : scenario.jobs) {
    for (const Flow& flow : job.flows) {
      hops += routing.possible(flow).size();
      if (hops <= scenario_limits::kHops) continue;
      throw Error(
          ErrorCode::invalid_argument,
          fmt::format("{}: with routing = \"ecmp\", the links that each flow may cross can add up to {} at most",
                      scenario.name, scenario_limits::kHops));
    }
  }
}

}  // namespace

std::vector<double> count_crossings(const Scenario& scenario, IdealRouting& routing, Balancing balancing,
                                    const EventList& avoided) {
  std::vector<double> crossings(scenario.links.size());
  for (const Job& job : scenario.jobs) {
    for (const Flow& flow : job.flows) {
      for (const auto [link, part] : routing.of(flow, balancing, avoided)) crossings[link] += part;
    }
  }
  return crossings;
}

EqualShares::EqualShares(const Scenario& scenario, IdealRouting& routing, EventList avoided)
    : routing_(routing), avoided_(std::move(avoided)) {
  for (const Balancing balancing : balancings(scenario)) {
    crossings_.emplace_back(balancing, count_crossings(scenario, routing, balancing, avoided_));
  }
}

Rate EqualShares::pace(const Job& job, const std::function<Rate(LinkId)>& rate_of) const {
  Rate pace = kUnlimited;
  for (const auto& [balancing, crossings] : crossings_) {
    for (const Flow& flow : job.flows) {
      for (const LinkFraction& crossing : routing_.of(flow, balancing, avoided_)) {
        pace = std::min(pace, rate_of(crossing.link) / (crossings[crossing.link] * flow.part));
      }
    }
  }
  return pace;
}

void compute_reference_times(Scenario& scenario) {
  IdealRouting routing(scenario);
  if (scenario.routing == Routing::ecmp) refuse_vast_spreads(scenario, routing);
  const EqualShares equal_shares(scenario, routing);
  MaxMin max_min(scenario.links);
  for (Job& job : scenario.jobs) {
    Rate solo;
    for (const Balancing balancing : balancings(scenario))
      solo = std::max(solo, solo_pace(job, balancing, routing, max_min));
    const Rate equal_share = equal_shares.pace(job, [&](LinkId link) { return scenario.links[link].rate; });
    for (Step& step : job.steps) {
      step.solo = step.burst / solo;
      step.equal_share = step.burst / equal_share;
    }
  }
}

}  // namespace taketurns
