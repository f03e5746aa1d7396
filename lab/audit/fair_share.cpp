#include "audit/fair_share.h"

#include <algorithm>
#include <future>
#include <map>

#include "audit/figures.h"
#include "audit/replay.h"
#include "scenario/shares.h"

namespace taketurns {
namespace {

template <typename Filter>
EventList events_that(const Scenario& scenario, Filter counts) {
  EventList events;
  for (const Event& event : scenario.events) {
    if (counts(event)) events.push_back(&event);
  }
  return events;
}

/// A degraded cable that still carries something.
bool reduces_rate(const Event& event) { return event.action == Action::degrade && loss_share(event) < 1; }

EventList degrades_between(const Scenario& scenario, Duration from, Duration to) {
  return events_that(scenario,
                     [&](const Event& event) { return reduces_rate(event) && event.at < to && from < end_of(event); });
}

EventList degrades_during(const Evidence& evidence, const Burst& burst) {
  return degrades_between(evidence.scenario, evidence.of(burst).first_start, burst.end);
}

/// The link's lowest rate under any of `degrades`. Both directions of a cable count as reduced.
Rate reduced_rate(const Scenario& scenario, LinkId link, const EventList& degrades) {
  const Rate own = scenario.links[link].rate;
  Rate min_rate = own;
  for (const Event* event : degrades) {
    if (!hits_link(scenario, *event, link)) continue;
    min_rate = std::min(min_rate, event->impairment.rate.value_or(own) * (1 - loss_share(*event)));
  }
  return min_rate;
}

/// The outages of links and switches that spread flows must route around during the burst.
EventList detours(const Scenario& scenario, Duration from, Duration to) {
  if (scenario.routing != Routing::ecmp && scenario.nic_count == scenario.workers.size()) return {};
  return events_that(scenario, [&](const Event& event) {
    return event.workers.empty() && is_outage(event) && event.at < to && from < end_of(event) + kDetourTime;
  });
}

std::vector<Replay::RateChange> rate_changes(const Scenario& scenario) {
  std::vector<Replay::RateChange> changes;
  for (const Change& change : scenario.changes()) {
    if (!reduces_rate(scenario.events[change.event])) continue;
    const EventList in_force =
        events_that(scenario, [&](const Event& event) { return reduces_rate(event) && event.is_active(change.at); });
    const LinkId link = scenario.events[change.event].links.front();
    for (const LinkId direction : {link, link ^ 1})
      changes.push_back({change.at, direction, reduced_rate(scenario, direction, in_force)});
  }
  return changes;
}

Replay plan_replay(const Evidence& evidence, std::span<const Duration> equal_share, Balancing balancing) {
  const Scenario& scenario = evidence.scenario;
  Replay replay{.rate_changes = rate_changes(scenario)};
  IdealRouting routing(scenario);
  std::map<std::pair<JobId, EventList>, uint32_t> first_flows;
  for (uint32_t row = 0; row < evidence.record.size(); ++row) {
    const Burst& burst = evidence.record[row];
    const Job& job = scenario.jobs[burst.job];
    const EventList avoided =
        balancing == Balancing::spread || job.has_rails ? detours(scenario, burst.start, burst.end) : EventList();
    const auto [first_flow, is_new] = first_flows.try_emplace({burst.job, avoided}, replay.flows.size());
    if (is_new) {
      for (const Flow& flow : job.flows) replay.flows.push_back(routing.of(flow, balancing, avoided));
    }
    const std::vector<HandOver>& hand_overs = evidence.bursts[row].hand_overs;
    for (auto one = hand_overs.begin(); one != hand_overs.end(); ++one) {
      // A worker that restarts hands its part over again, which ends the earlier attempt.
      const auto next = one + 1;
      const Duration repeat = next != hand_overs.end() && next->flow == one->flow ? next->start : kForever;
      replay.transfers.push_back(
          {.burst = row,
           .flow = first_flow->second + one->flow,
           .start = to_seconds(one->start),
           .recorded_end = to_seconds(std::min({one->end, repeat, burst.end})),
           .deadline = to_seconds(std::min(one->start + equal_share[row], repeat)),
           .bytes = job.flows[one->flow].part * static_cast<double>(job.steps[burst.step].burst.count())});
    }
  }
  return replay;
}

Duration with_route_costs(const Scenario& scenario, const Job& job, Duration equal_share, const EventList& degrades) {
  Duration longest{};
  for (const Flow& flow : job.flows) {
    Duration delay = scenario.delay_along(flow.route) + longest_hold_up(scenario);
    double copies = 1;
    for (const Event* event : degrades) {
      if (std::ranges::find_first_of(flow.route, event->links) == flow.route.end()) continue;
      delay += event->impairment.delay;
      copies *= 1 + event->impairment.duplicate;
    }
    longest = std::max(longest, delay + from_seconds(copies * to_seconds(equal_share)));
  }
  return longest;
}

}  // namespace

std::vector<Duration> equal_share_times(const Evidence& evidence) {
  const Scenario& scenario = evidence.scenario;
  IdealRouting routing(scenario);
  std::map<EventList, EqualShares> shares;                        // By detours.
  std::map<std::tuple<JobId, EventList, EventList>, Rate> paces;  // By job, degrades and detours.
  std::vector<Duration> times;
  for (const Burst& burst : evidence.record) {
    const Job& job = scenario.jobs[burst.job];
    const EventList avoided = detours(scenario, burst.start, burst.end);
    const EventList degrades = degrades_during(evidence, burst);
    if (avoided.empty() && degrades.empty()) {
      times.push_back(job.steps[burst.step].equal_share);
      continue;
    }
    const auto [pace, is_new] = paces.try_emplace({burst.job, degrades, avoided});
    if (is_new) {
      const EqualShares& equal_shares = shares.try_emplace(avoided, scenario, routing, avoided).first->second;
      pace->second = equal_shares.pace(job, [&](LinkId link) { return reduced_rate(scenario, link, degrades); });
    }
    times.push_back(job.steps[burst.step].burst / pace->second);
  }
  return times;
}

Duration with_route_costs(const Evidence& evidence, const Burst& burst, Duration equal_share, Duration before) {
  const Scenario& scenario = evidence.scenario;
  const EventList degrades = degrades_between(scenario, evidence.of(burst).first_start, std::min(burst.end, before));
  return with_route_costs(scenario, scenario.jobs[burst.job], equal_share, degrades);
}

Duration share_time_between(const Scenario& scenario, const Job& job, const Step& step, Duration from, Duration to) {
  const EventList avoided = detours(scenario, from, to);
  const EventList degrades = degrades_between(scenario, from, to);
  if (avoided.empty() && degrades.empty()) return with_route_costs(scenario, job, step.equal_share, degrades);
  IdealRouting routing(scenario);
  const Rate pace = EqualShares(scenario, routing, avoided).pace(job, [&](LinkId link) {
    return reduced_rate(scenario, link, degrades);
  });
  return with_route_costs(scenario, job, step.burst / pace, degrades);
}

Duration route_delay_between(const Scenario& scenario, const Job& job, Duration from, Duration to) {
  return with_route_costs(scenario, job, {}, degrades_between(scenario, from, to));
}

bool is_out_of_reach(const Evidence& evidence, const Burst& burst, Duration equal_share, Duration before) {
  return with_route_costs(evidence, burst, equal_share, before) - evidence.scenario.buffer > kShareBound * equal_share;
}

std::vector<Duration> fair_share_ends(const Evidence& evidence, std::span<const Duration> equal_share) {
  const auto play = [&](Balancing balancing) {
    return replayed_ends(plan_replay(evidence, equal_share, balancing), evidence.scenario.links, equal_share.size());
  };
  if (evidence.scenario.routing != Routing::ecmp) return play(Balancing::fixed_route);
  std::future<std::vector<Duration>> spread = std::async(std::launch::async, play, Balancing::spread);
  std::vector<Duration> ends = play(Balancing::fixed_route);
  std::ranges::transform(ends, spread.get(), ends.begin(), [](Duration a, Duration b) { return std::max(a, b); });
  return ends;
}

}  // namespace taketurns
