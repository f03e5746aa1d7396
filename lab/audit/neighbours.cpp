#include "audit/neighbours.h"

#include "scenario/ideal_routing.h"

namespace taketurns {

Neighbours neighbours_of_jobs(const Scenario& scenario) {
  IdealRouting routing(scenario);
  std::vector<std::vector<JobId>> users(scenario.links.size());
  for (JobId id = 0; id < scenario.jobs.size(); ++id) {
    for (const Flow& flow : scenario.jobs[id].flows) {
      for (const LinkFraction& crossing : routing.possible(flow)) {
        if (auto& list = users[crossing.link]; list.empty() || list.back() != id) list.push_back(id);
      }
    }
  }
  Neighbours neighbours(scenario.jobs.size());
  for (const std::vector<JobId>& group : std::set(users.begin(), users.end())) {
    for (const JobId id : group) neighbours[id].insert(group.begin(), group.end());
  }
  for (JobId id = 0; id < neighbours.size(); ++id) neighbours[id].erase(id);
  return neighbours;
}

}  // namespace taketurns
