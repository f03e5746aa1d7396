#include "scenario/routes.h"

#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <numeric>

namespace taketurns {
namespace {

std::vector<LinkId> all_trunks(const Scenario& scenario) {
  std::vector<LinkId> trunks(scenario.trunk_count());
  std::iota(trunks.begin(), trunks.end(), 0);
  return trunks;
}

const Flow* find_flow(const Job& job, uint32_t source, uint32_t target) {
  const std::pair ends(source, target);
  const auto flow = std::partition_point(job.flows.begin(), job.flows.end(), [&](const Flow& other) {
    return std::pair(other.source, other.target) < ends;
  });
  return flow != job.flows.end() && std::pair(flow->source, flow->target) == ends ? &*flow : nullptr;
}

Route reversed(Route route) {
  std::reverse(route.begin(), route.end());
  for (LinkId& link : route) link ^= 1;
  return route;
}

Route hashed_route(const Router& router, const Worker& source, const Worker& target) {
  const std::string label = fmt::format("{}>{}", source.name, target.rank);
  const uint32_t hash = crc32_z(0, reinterpret_cast<const Bytef*>(label.data()), label.size());
  Route route{source.uplink};
  router.append_path(source.attached_to, target.attached_to, hash, route);
  route.push_back(target.downlink);
  return route;
}

}  // namespace

Routes::Routes(const Scenario& scenario) : everywhere_(scenario, all_trunks(scenario)) {}

Route Routes::for_flow(const Worker& source, const Worker& target) const {
  return hashed_route(everywhere_, source, target);
}

Route Routes::between(const Scenario& scenario, const Worker& source, const Worker& target) const {
  const Job& job = scenario.jobs[source.job];
  if (const Flow* flow = find_flow(job, source.rank, target.rank)) return flow->route;
  if (const Flow* opposite = find_flow(job, target.rank, source.rank)) return reversed(opposite->route);
  const Router& own = within_job(scenario, source.job);
  return hashed_route(own.connects(source.attached_to, target.attached_to) ? own : everywhere_, source, target);
}

Route Routes::or_bypass(const Scenario& scenario, const Worker& source, const Worker& target) const {
  Route route = between(scenario, source, target);
  const auto hits_route = [&](const Event& event) {
    return std::any_of(route.begin() + 1, route.end() - 1, [&](LinkId link) {
      return std::count(event.links.begin(), event.links.end(), link) > 0 ||
             std::binary_search(event.switches.begin(), event.switches.end(), scenario.links[link].to.id);
    });
  };
  if (std::none_of(scenario.events.begin(), scenario.events.end(), hits_route) ||
      within_job(scenario, source.job).connects(source.attached_to, target.attached_to)) {
    return route;
  }
  return {source.uplink, target.downlink};
}

const Router& Routes::within_job(const Scenario& scenario, JobId job) const {
  const std::scoped_lock lock(mutex_);
  if (const auto known = within_jobs_.find(job); known != within_jobs_.end()) return known->second;
  std::vector<LinkId> trunks;
  for (const Flow& flow : scenario.jobs[job].flows) {
    for (const LinkId link : flow.route) {
      if (link < scenario.trunk_count()) trunks.insert(trunks.end(), {link, link ^ 1});
    }
  }
  std::sort(trunks.begin(), trunks.end());
  trunks.erase(std::unique(trunks.begin(), trunks.end()), trunks.end());
  return within_jobs_.try_emplace(job, scenario, trunks).first->second;
}

}  // namespace taketurns
