#include "audit/outages.h"

#include <algorithm>

namespace taketurns {
namespace {

constexpr double kHeavyLoss = 0.05;

}  // namespace

bool is_total(const Event& event) { return event.action != Action::degrade && event.links.size() != 1; }

bool hits_worker(const Event& event, WorkerId worker) {
  return std::binary_search(event.workers.begin(), event.workers.end(), worker);
}

bool takes_down(const Scenario& scenario, const Event& event, const Job& job, const Flow& flow) {
  if (event.action == Action::degrade && spoiled_share(event) < kHeavyLoss) return false;
  if (hits_worker(event, job.first_worker + flow.source) || hits_worker(event, job.first_worker + flow.target)) {
    return true;
  }
  return std::any_of(flow.route.begin(), flow.route.end(), [&](LinkId link) {
    const Node next = scenario.links[link].to;
    return (!event.links.empty() && event.links.front() / 2 == link / 2) ||
           (!next.is_worker && std::binary_search(event.switches.begin(), event.switches.end(), next.id));
  });
}

Outages::Outages(const Scenario& scenario, const Job& job) {
  for (const Event& event : scenario.events) {
    const auto is_down = [&](const Flow& flow) { return takes_down(scenario, event, job, flow); };
    if (std::any_of(job.flows.begin(), job.flows.end(), is_down)) events_.push_back(&event);
  }
  std::stable_sort(events_.begin(), events_.end(), [](const Event* a, const Event* b) { return a->at < b->at; });
}

bool Outages::excuse(const Burst& burst) const {
  return std::any_of(events_.begin(), events_.end(), [&](const Event* event) {
    return event->at <= burst.end && burst.compute_start < end_of(*event) + kRounding;
  });
}

}  // namespace taketurns
