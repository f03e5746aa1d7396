#include "scenario/router.h"

#include <algorithm>

namespace taketurns {

Router::Router(const Scenario& scenario, std::span<const LinkId> trunks)
    : exits_(scenario.switches.size()), paths_(scenario.switches.size()) {
  const std::vector<std::string>& switches = scenario.switches;
  for (const LinkId id : trunks) exits_[scenario.links[id].from.id].push_back({scenario.links[id].to.id, id});
  for (std::vector<Exit>& exits : exits_) {
    std::sort(exits.begin(), exits.end(), [&](Exit a, Exit b) { return switches[a.to] < switches[b.to]; });
  }
}

const std::vector<Router::Paths>& Router::paths_to(SwitchId destination) const {
  constexpr uint64_t kPastAnyHash = uint64_t{1} << 32;
  const std::scoped_lock lock(mutex_);
  std::vector<Paths>& paths = paths_[destination];
  if (!paths.empty()) return paths;
  paths.resize(exits_.size());
  paths[destination].count = 1;
  std::vector<SwitchId> reached{destination};
  for (size_t visited = 0; visited < reached.size(); ++visited) {
    const Paths here = paths[reached[visited]];
    for (const Exit exit : exits_[reached[visited]]) {
      Paths& next = paths[exit.to];
      if (next.count == 0) {
        next.length = here.length + 1;
        reached.push_back(exit.to);
      }
      if (next.length == here.length + 1U) next.count = std::min<uint64_t>(next.count + here.count, kPastAnyHash);
    }
  }
  return paths;
}

std::vector<LinkId> Router::next_hops(SwitchId here, SwitchId to) const {
  const std::vector<Paths>& paths = paths_to(to);
  std::vector<LinkId> links;
  for (const Exit exit : exits_[here]) {
    if (paths[exit.to].length + 1 == paths[here].length) links.push_back(exit.link);
  }
  return links;
}

void Router::append_path(SwitchId from, SwitchId to, uint32_t hash, Route& route) const {
  const std::vector<Paths>& paths = paths_to(to);
  uint64_t paths_to_skip = hash % paths[from].count;
  for (SwitchId here = from; here != to;) {
    for (const Exit exit : exits_[here]) {
      const Paths onward = paths[exit.to];
      if (onward.length + 1 != paths[here].length) continue;
      if (paths_to_skip < onward.count) {
        route.push_back(exit.link);
        here = exit.to;
        break;
      }
      paths_to_skip -= onward.count;
    }
  }
}

}  // namespace taketurns
