#include "audit/blackouts.h"

#include <algorithm>
#include <set>

#include "audit/outages.h"

namespace taketurns {
namespace {

bool blocks(const Scenario& scenario, const Event& event, LinkId link) {
  const auto hits = [&](Node node) {
    return std::ranges::binary_search(node.is_worker ? event.workers : event.switches, node.id);
  };
  return hits(scenario.links[link].from) || hits(scenario.links[link].to) || std::ranges::count(event.links, link) > 0;
}

bool has_path(const Scenario& scenario, const Route& route, const EventList& in_force) {
  const auto is_open = [&](LinkId link) {
    return std::ranges::none_of(in_force, [&](const Event* event) { return blocks(scenario, *event, link); });
  };
  if (std::ranges::all_of(route, is_open)) return true;
  if (scenario.routing != Routing::ecmp || !is_open(route.front()) || !is_open(route.back())) return false;
  const SwitchId last = scenario.links[route.back()].from.id;
  std::set<SwitchId> reached{scenario.links[route.front()].to.id};
  while (!reached.empty() && !reached.contains(last)) {
    for (const SwitchId here : std::exchange(reached, {})) {
      for (const LinkId link : scenario.next_hops(here, last)) {
        if (is_open(link)) reached.insert(scenario.links[link].to.id);
      }
    }
  }
  return !reached.empty();
}

}  // namespace

std::vector<Blackout> blackouts_between(const Scenario& scenario, const std::vector<Change>& changes, WorkerId source,
                                        WorkerId target) {
  if (changes.empty()) return {};
  const bool has_rails = scenario.jobs[scenario.workers[source].job].has_rails;
  const std::vector<Route> routes =
      has_rails ? scenario.rails(source, target) : std::vector<Route>{scenario.route(source, target)};
  std::vector<Blackout> blackouts;
  EventList in_force;
  // Where one event ends as another begins, a packet may pass between the two. Ends come first, so that shows here.
  for (const Change& change : changes) {
    const Event& event = scenario.events[change.event];
    if (!stops_every_packet(event)) continue;
    change.begins ? in_force.push_back(&event) : void(std::erase(in_force, &event));
    const bool is_dark = !blackouts.empty() && blackouts.back().until == kForever;
    const auto is_open = [&](const Route& route) { return has_path(scenario, route, in_force); };
    if (is_dark == change.begins || std::ranges::any_of(routes, is_open) != is_dark) continue;
    if (is_dark) {
      blackouts.back().until = change.at;
    } else {
      blackouts.push_back({source, target, change.at, kForever, event.action});
    }
  }
  return blackouts;
}

Blackout as_of(const Scenario& scenario, const Blackout& blackout, Duration time) {
  std::vector<Change> changes = scenario.changes();
  std::erase_if(changes, [&](const Change& change) { return !scenario.events[change.event].is_active(time); });
  return blackouts_between(scenario, changes, blackout.source, blackout.target).at(0);
}

}  // namespace taketurns
