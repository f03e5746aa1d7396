#include "audit/outages.h"

#include <algorithm>
#include <set>

namespace taketurns {
namespace {

constexpr double kHeavyLoss = 0.05;

/// Whether the event is an outage of either end of a flow, or of every path that the flow may take.
bool cuts_off(IdealRouting& routing, const Event& event, const Job& job) {
  return std::ranges::any_of(job.flows, [&](const Flow& flow) {
    return hits_worker(event, job.first_worker + flow.source) || hits_worker(event, job.first_worker + flow.target) ||
           !routing.can_avoid(flow, {&event});
  });
}

/// Marks the outages that each spare some path, but together leave one of the job's flows none.
void mark_joint_cuts(IdealRouting& routing, const Job& job, std::vector<Outage>& outages) {
  std::vector<Outage*> in_force;
  for (Outage& outage : outages) {
    if (outage.cuts_off) continue;
    std::erase_if(in_force, [&](const Outage* earlier) { return end_of(*earlier->event) <= outage.event->at; });
    in_force.push_back(&outage);
    EventList events;
    for (const Outage* one : in_force) events.push_back(one->event);
    if (std::ranges::all_of(job.flows, [&](const Flow& flow) { return routing.can_avoid(flow, events); })) continue;
    for (Outage* one : in_force) one->cuts_off = true;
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

std::vector<Outage> outages_of(const Scenario& scenario, IdealRouting& routing, const Job& job) {
  if (scenario.events.empty()) return {};
  std::set<LinkId> routes;
  std::set<LinkId> paths;
  for (const Flow& flow : job.flows) {
    routes.insert(flow.route.begin(), flow.route.end());
    for (const LinkFraction& crossing : routing.possible(flow)) paths.insert(crossing.link);
  }
  std::vector<Outage> outages;
  for (const Event& event : scenario.events) {
    if (!is_outage(event)) continue;
    const auto is_hit = [&](LinkId link) { return hits_link(scenario, event, link); };
    if (cuts_off(routing, event, job)) {
      outages.push_back({&event, end_of(event), true, stops_every_packet(event) && event.links.size() != 1});
    } else if (std::ranges::any_of(routes, is_hit)) {
      outages.push_back({&event, end_of(event)});
    } else if (std::ranges::any_of(paths, is_hit)) {
      outages.push_back({&event, std::min(end_of(event), event.at + kDetourTime)});
    }
  }
  std::ranges::stable_sort(outages, {}, [](const Outage& outage) { return outage.event->at; });
  mark_joint_cuts(routing, job, outages);
  return outages;
}

}  // namespace taketurns
