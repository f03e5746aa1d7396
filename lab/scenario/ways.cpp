#include "scenario/ways.h"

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

bool is_aimed_at(const Scenario& scenario, const Event& event, LinkId link) {
  const Node next = scenario.links[link].to;
  return (!event.links.empty() && event.links.front() / 2 == link / 2) ||
         (!next.is_worker && std::ranges::binary_search(event.switches, next.id));
}

Way Ways::of(const Flow& flow, Balancing balancing, const EventList& avoided) {
  Way way{{flow.route.front()}};
  if (balancing == Balancing::fixed_route) {
    for (const LinkId link : std::span(flow.route).subspan(1)) way.push_back({link});
    return way;
  }
  const Way& all = trunks_of(flow);
  const Way spared = avoided.empty() ? Way() : spread_over(flow, all, avoided);
  const Way& trunks = spared.empty() ? all : spared;
  way.insert(way.end(), trunks.begin(), trunks.end());
  way.push_back({flow.route.back()});
  return way;
}

bool Ways::can_avoid(const Flow& flow, const Event& event) {
  if (std::ranges::none_of(flow.route, [&](LinkId link) { return is_aimed_at(scenario_, event, link); })) return true;
  return scenario_.routing == Routing::ecmp && !spread_over(flow, trunks_of(flow), {&event}).empty();
}

const Way& Ways::trunks_of(const Flow& flow) {
  const SwitchId first = scenario_.links[flow.route.front()].to.id;
  const SwitchId last = scenario_.links[flow.route.back()].from.id;
  if (const auto known = trunks_.find({first, last}); known != trunks_.end()) return known->second;
  Way trunks;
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

Way Ways::spread_over(const Flow& flow, const Way& trunks, const EventList& avoided) {
  const auto is_hit = [&](const Crossing& crossing) {
    return std::ranges::any_of(avoided,
                               [&](const Event* event) { return is_aimed_at(scenario_, *event, crossing.link); });
  };
  if (is_hit({flow.route.front()})) return {};
  paths_from_first_.resize(scenario_.switches.size());
  paths_to_last_.resize(scenario_.switches.size());
  const auto from = [&](const Crossing& crossing) { return scenario_.links[crossing.link].from.id; };
  const auto to = [&](const Crossing& crossing) { return scenario_.links[crossing.link].to.id; };
  for (const Crossing& crossing : trunks) paths_from_first_[to(crossing)] = paths_to_last_[to(crossing)] = 0;
  const SwitchId first = to({flow.route.front()});
  paths_to_last_[first] = 0;
  paths_from_first_[first] = paths_to_last_[from({flow.route.back()})] = 1;

  // The paths through a link are those that reach it, times those that lead on from it.
  Way way = trunks;
  std::erase_if(way, is_hit);
  for (const Crossing& crossing : way) paths_from_first_[to(crossing)] += paths_from_first_[from(crossing)];
  for (auto crossing = way.rbegin(); crossing != way.rend(); ++crossing) {
    paths_to_last_[from(*crossing)] += paths_to_last_[to(*crossing)];
  }
  const long double paths = paths_to_last_[first];
  if (paths == 0) return {};
  for (Crossing& crossing : way) {
    crossing.part = static_cast<double>(paths_from_first_[from(crossing)] * paths_to_last_[to(crossing)] / paths);
  }
  std::erase_if(way, [](const Crossing& crossing) { return crossing.part == 0; });
  return way;
}

}  // namespace taketurns
