// The ideal ways to carry a flow, against which runs are judged: on its fixed route, or spread over all its paths.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "scenario/scenario.h"

namespace taketurns {

struct Crossing {
  LinkId link = 0;
  double part = 1;  ///< Of the flow's bytes.
};

/// The links that carry a flow, in order of their distance from its sender.
using Way = std::vector<Crossing>;

enum class Balancing : uint8_t {
  fixed_route,
  spread,  ///< Evenly over all shortest paths.
};

/// Those that the scenario's routing allows. The last crosses every link that a flow may.
std::span<const Balancing> balancings(const Scenario& scenario);

/// Whether the event is aimed at the link's cable, in either direction, or at the switch that the link leads to.
bool is_aimed_at(const Scenario& scenario, const Event& event, LinkId link);

using EventList = std::vector<const Event*>;

/// There may be exponentially many paths, so this counts them and never lists them. It is for one thread.
class Ways {
 public:
  explicit Ways(const Scenario& scenario) : scenario_(scenario) {}

  /// A spread keeps to the paths at which none of `avoided` is aimed, if there are any.
  Way of(const Flow& flow, Balancing balancing, const EventList& avoided = {});
  /// Every link that the flow may cross.
  Way possible(const Flow& flow) { return of(flow, balancings(scenario_).back()); }
  /// Whether the flow may take a path at which the event is not aimed.
  bool can_avoid(const Flow& flow, const Event& event);

 private:
  /// The spread between the flow's first switch and its last.
  const Way& trunks_of(const Flow& flow);
  /// The spread over those paths of the flow that `trunks` hold and `avoided` spare. Empty if there are none.
  Way spread_over(const Flow& flow, const Way& trunks, const EventList& avoided);

  const Scenario& scenario_;
  std::map<std::pair<SwitchId, SwitchId>, Way> trunks_;
  size_t crossings_kept_ = 0;
  std::vector<long double> paths_from_first_;  // By SwitchId. A double could overflow.
  std::vector<long double> paths_to_last_;
};

}  // namespace taketurns
