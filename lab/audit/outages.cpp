#include "audit/outages.h"

#include <algorithm>
#include <set>

#include "workload/barrier.h"

namespace taketurns {
namespace {

constexpr double kHeavyLoss = 0.05;

/// One stand-in flow for each two switches between which the job's barrier sends messages through the fabric.
std::vector<Flow> barrier_flows(const Scenario& scenario, const Job& job, Bypass bypass) {
  const bool is_ecmp = scenario.routing == Routing::ecmp;
  if (!is_ecmp && bypass == Bypass::present && !job.has_rails) return {};
  std::vector<Flow> flows;
  std::set<std::pair<SwitchId, SwitchId>> joined;
  for (uint32_t rank = 0; rank < job.worker_count; ++rank) {
    for (const uint32_t other : barrier_neighbours(job, rank)) {
      const WorkerId from = job.first_worker + rank;
      const WorkerId to = job.first_worker + other;
      if (job.has_rails) {
        flows.push_back({rank, other, 1, scenario.route(from, to), scenario.rails(from, to)});
        continue;
      }
      // Fixed routes differ from one pair of workers to the next.
      if (is_ecmp && !joined.emplace(scenario.workers[from].attached_to, scenario.workers[to].attached_to).second) {
        continue;
      }
      flows.push_back({.source = rank,
                       .target = other,
                       .route = is_ecmp ? scenario.hashed_route(from, to, 0, 0) : scenario.route(from, to)});
    }
  }
  return flows;
}

bool all_avoid(IdealRouting& routing, std::span<const Flow> flows, const EventList& events) {
  return std::ranges::all_of(flows, [&](const Flow& flow) { return routing.can_avoid(flow, events); });
}

/// Whether the event is an outage of either end of a flow, or of every path that the flow may take.
bool cuts_off(IdealRouting& routing, const Event& event, const Job& job) {
  const auto hits_an_end = [&](const Flow& flow) {
    return hits_worker(event, job.first_worker + flow.source) || hits_worker(event, job.first_worker + flow.target);
  };
  return std::ranges::any_of(job.flows, hits_an_end) || !all_avoid(routing, job.flows, {&event});
}

/// Marks the outages that each spare some path, but together leave one of the flows none. The last of them to begin
/// excuses the job until a path is back.
void mark_joint_cuts(IdealRouting& routing, std::span<const Flow> flows, std::vector<Outage>& outages) {
  std::vector<Outage*> in_force;
  for (Outage& outage : outages) {
    if (outage.cuts_off) continue;
    std::erase_if(in_force, [&](const Outage* earlier) { return end_of(*earlier->event) <= outage.event->at; });
    in_force.push_back(&outage);
    EventList events;
    for (const Outage* one : in_force) events.push_back(one->event);
    if (all_avoid(routing, flows, events)) continue;
    for (Outage* one : in_force) one->cuts_off = true;
    std::ranges::sort(events, std::greater(), [](const Event* event) { return end_of(*event); });
    for (; !all_avoid(routing, flows, events); events.pop_back()) {
      outage.until = std::max(outage.until, std::min(end_of(*events.back()), end_of(*outage.event)));
    }
  }
}

}  // namespace

bool stops_every_packet(const Event& event) {
  return event.action != Action::degrade || event.impairment.loss >= 1 || event.impairment.corrupt >= 1;
}

bool hits_worker(const Event& event, WorkerId worker) {
  return std::binary_search(event.workers.begin(), event.workers.end(), worker);
}

bool is_outage(const Event& event) { return event.action != Action::degrade || loss_share(event) >= kHeavyLoss; }

bool is_killed_between(const Scenario& scenario, WorkerId worker, Duration from, Duration to) {
  return std::ranges::any_of(scenario.events, [&](const Event& event) {
    return event.action != Action::pause && hits_worker(event, worker) && event.at <= to && from <= end_of(event);
  });
}

std::vector<Outage> outages_of(const Scenario& scenario, IdealRouting& routing, const Job& job, Bypass bypass) {
  if (scenario.events.empty()) return {};
  std::vector<Flow> flows = barrier_flows(scenario, job, bypass);
  flows.insert(flows.end(), job.flows.begin(), job.flows.end());
  std::set<LinkId> routes;
  std::set<LinkId> paths;
  for (const Flow& flow : job.flows) {
    if (flow.rails.empty()) routes.insert(flow.route.begin(), flow.route.end());
  }
  for (const Flow& flow : flows) {
    for (const LinkFraction& crossing : routing.possible(flow)) paths.insert(crossing.link);
  }
  std::vector<Outage> outages;
  for (const Event& event : scenario.events) {
    if (!is_outage(event)) continue;
    const auto is_hit = [&](LinkId link) { return hits_link(scenario, event, link); };
    if (cuts_off(routing, event, job)) {
      outages.push_back({&event, end_of(event), true, stops_every_packet(event) && event.links.size() != 1});
    } else if (!all_avoid(routing, flows, {&event})) {
      outages.push_back({&event, end_of(event), true});
    } else if (std::ranges::any_of(routes, is_hit)) {
      outages.push_back({&event, end_of(event)});
    } else if (std::ranges::any_of(paths, is_hit)) {
      outages.push_back({&event, std::min(end_of(event), event.at + kDetourTime)});
    }
  }
  std::ranges::stable_sort(outages, {}, [](const Outage& outage) { return outage.event->at; });
  mark_joint_cuts(routing, flows, outages);
  return outages;
}

}  // namespace taketurns
