#include "audit/outages.h"

#include <algorithm>
#include <set>

namespace taketurns {
namespace {

constexpr double kHeavyLoss = 0.05;

}  // namespace

bool is_total(const Event& event) { return event.action != Action::degrade && event.links.size() != 1; }

bool hits_worker(const Event& event, WorkerId worker) {
  return std::binary_search(event.workers.begin(), event.workers.end(), worker);
}

bool is_outage(const Event& event) { return event.action != Action::degrade || loss_share(event) >= kHeavyLoss; }

bool cuts_off(IdealRouting& routing, const Event& event, const Job& job, const Flow& flow) {
  return is_outage(event) && (hits_worker(event, job.first_worker + flow.source) ||
                              hits_worker(event, job.first_worker + flow.target) || !routing.can_avoid(flow, event));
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
    if (std::ranges::any_of(job.flows, [&](const Flow& flow) { return cuts_off(routing, event, job, flow); })) {
      outages.push_back({&event, end_of(event), true});
    } else if (std::ranges::any_of(routes, is_hit)) {
      outages.push_back({&event, end_of(event)});
    } else if (std::ranges::any_of(paths, is_hit)) {
      outages.push_back({&event, std::min(end_of(event), event.at + kDetourTime)});
    }
  }
  std::ranges::stable_sort(outages, {}, [](const Outage& outage) { return outage.event->at; });
  return outages;
}

}  // namespace taketurns
