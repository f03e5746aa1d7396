#include "scenario/ideal_routing.h"

#include <algorithm>
#include <array>
#include <set>

namespace taketurns {
namespace {

/// Bounds the memory that remembered spreads take.
constexpr size_t kMaxCrossingsKept = 4'000'000;

}  // namespace

std::span<const Balancing> balancings(const Scenario& scenario) {
  static constexpr std::array kAll = {Balancing::fixed_route, Balancing::spread};
  return std::span(kAll).first(scenario.routing == Routing::ecmp ? 2 : 1);
}

bool hits_link(const Scenario& scenario, const Event& event, LinkId link) {
  const Node next = scenario.links[link].to;
  return (!event.links.empty() && event.links.front() / 2 == link / 2) ||
         (!next.is_worker && std::ranges::binary_search(event.switches, next.id));
}

FlowLinks IdealRouting::over_rails(const Flow& flow, Balancing balancing, const EventList& avoided) {
  std::vector<Route> rails = flow.rails;
  std::erase_if(rails, [&](const Route& rail) { return !can_avoid({.route = rail}, avoided); });
  if (rails.empty()) rails = flow.rails;
  const auto rate = [&](LinkId link) { return scenario_.links[link].rate.bits_per_second(); };
  std::map<LinkId, double> partners;  // The rate of all the NICs that each one has a rail to.
  for (const Route& rail : rails) {
    partners[rail.front()] += rate(rail.back());
    partners[rail.back()] += rate(rail.front());
  }
  std::map<LinkId, double> carried;
  double total = 0;
  for (const Route& rail : rails) {
    const double weight =
        rate(rail.front()) * rate(rail.back()) / std::max(partners[rail.front()], partners[rail.back()]);
    total += weight;
    for (const auto [link, part] : of({.route = rail}, balancing, avoided)) carried[link] += part * weight;
  }
  FlowLinks links;
  for (const auto& [link, weight] : carried) links.push_back({link, weight / total});
  return links;
}

FlowLinks IdealRouting::of(const Flow& flow, Balancing balancing, const EventList& avoided) {
  if (!flow.rails.empty()) return over_rails(flow, balancing, avoided);
  FlowLinks links{{flow.route.front()}};
  if (balancing == Balancing::fixed_route) {
    for (const LinkId link : std::span(flow.route).subspan(1)) links.push_back({link});
    return links;
  }
  const FlowLinks& all = trunks_of(flow);
  const FlowLinks spared = avoided.empty() ? FlowLinks() : spread_over(flow, all, avoided);
  const FlowLinks& trunks = spared.empty() ? all : spared;
  links.insert(links.end(), trunks.begin(), trunks.end());
  links.push_back({flow.route.back()});
  return links;
}

bool IdealRouting::can_avoid(const Flow& flow, const EventList& events) {
  if (!flow.rails.empty())
    return std::ranges::any_of(flow.rails, [&](const Route& rail) { return can_avoid({.route = rail}, events); });
  const auto is_hit = [&](LinkId link) {
    return std::ranges::any_of(events, [&](const Event* event) { return hits_link(scenario_, *event, link); });
  };
  if (std::ranges::none_of(flow.route, is_hit)) return true;
  return scenario_.routing == Routing::ecmp && !spread_over(flow, trunks_of(flow), events).empty();
}

const FlowLinks& IdealRouting::trunks_of(const Flow& flow) {
  const SwitchId first = scenario_.links[flow.route.front()].to.id;
  const SwitchId last = scenario_.links[flow.route.back()].from.id;
  if (const auto known = trunks_.find({first, last}); known != trunks_.end()) return known->second;
  FlowLinks trunks;
  for (std::set<SwitchId> reached{first}; !reached.contains(last);) {
    for (const SwitchId here : std::exchange(reached, {})) {
      for (const LinkId link : scenario_.next_hops(here, last)) {
        trunks.push_back({link});
        reached.insert(scenario_.links[link].to.id);
      }
    }
  }
  if (crossings_kept_ > kMaxCrossingsKept) {
    trunks_.clear();
    crossings_kept_ = 0;
  }
  crossings_kept_ += trunks.size();
  return trunks_[{first, last}] = spread_over(flow, trunks, {});
}

FlowLinks IdealRouting::spread_over(const Flow& flow, const FlowLinks& trunks, const EventList& avoided) {
  const auto is_hit = [&](const LinkFraction& crossing) {
    return std::ranges::any_of(avoided,
                               [&](const Event* event) { return hits_link(scenario_, *event, crossing.link); });
  };
  if (is_hit({flow.route.front()}) || is_hit({flow.route.back()})) return {};
  paths_from_first_.resize(scenario_.switches.size());
  paths_to_last_.resize(scenario_.switches.size());
  const auto from = [&](const LinkFraction& crossing) { return scenario_.links[crossing.link].from.id; };
  const auto to = [&](const LinkFraction& crossing) { return scenario_.links[crossing.link].to.id; };
  for (const LinkFraction& crossing : trunks) paths_from_first_[to(crossing)] = paths_to_last_[to(crossing)] = 0;
  const SwitchId first = to({flow.route.front()});
  paths_to_last_[first] = 0;
  paths_from_first_[first] = paths_to_last_[from({flow.route.back()})] = 1;

  // The paths through a link are those that reach it, times those that lead on from it.
  FlowLinks links = trunks;
  std::erase_if(links, is_hit);
  for (const LinkFraction& crossing : links) paths_from_first_[to(crossing)] += paths_from_first_[from(crossing)];
  for (auto crossing = links.rbegin(); crossing != links.rend(); ++crossing) {
    paths_to_last_[from(*crossing)] += paths_to_last_[to(*crossing)];
  }
  const long double paths = paths_to_last_[first];
  if (paths == 0) return {};
  for (LinkFraction& crossing : links) {
    crossing.part = static_cast<double>(paths_from_first_[from(crossing)] * paths_to_last_[to(crossing)] / paths);
  }
  std::erase_if(links, [](const LinkFraction& crossing) { return crossing.part == 0; });
  return links;
}

}  // namespace taketurns
