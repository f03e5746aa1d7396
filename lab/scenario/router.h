// Fixed routes between switches.
#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "scenario/scenario.h"

namespace taketurns {

/// Picks one of the shortest paths by its place in their order of switch names. There may be exponentially many, so
/// it counts them and never lists them.
class Router {
 public:
  /// Uses only `trunks`, which holds both directions of each cable.
  Router(const Scenario& scenario, std::span<const LinkId> trunks);

  bool connects(SwitchId from, SwitchId to) const { return paths_to(to)[from].count > 0; }
  /// Appends the links of path number `hash` modulo their count. The two must be connected.
  void append_path(SwitchId from, SwitchId to, uint32_t hash, Route& route) const;
  /// The links out of `here` that begin a shortest path.
  std::vector<LinkId> next_hops(SwitchId here, SwitchId to) const;

 private:
  struct Exit {
    SwitchId to;
    LinkId link;
  };
  struct Paths {
    uint64_t length : 24 = 0;
    uint64_t count : 40 = 0;  // Stops growing past any hash, where it no longer changes the choice.
  };

  /// The shortest paths from each switch, computed when first needed.
  const std::vector<Paths>& paths_to(SwitchId destination) const;

  std::vector<std::vector<Exit>> exits_;  // In order of the next switch's name.
  mutable std::mutex mutex_;
  mutable std::vector<std::vector<Paths>> paths_;
};

}  // namespace taketurns
