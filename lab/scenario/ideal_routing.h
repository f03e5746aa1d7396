// The ideal routings against which runs are judged: a flow on its fixed route, or spread over all its paths.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "scenario/scenario.h"

namespace taketurns {

struct LinkFraction {
  LinkId link = 0;
  double part = 1;  ///< The fraction of the flow's bytes that the link carries.
};

/// The links that carry a flow, in order of their distance from its sender unless it has rails.
using FlowLinks = std::vector<LinkFraction>;

enum class Balancing : uint8_t {
  fixed_route,
  spread,  ///< Evenly over all shortest paths.
};

/// The balancings that the scenario's routing allows. The last one uses every link that a flow may cross.
std::span<const Balancing> balancings(const Scenario& scenario);

/// Whether the event hits the link's cable, in either direction, or the switch that the link leads to.
bool hits_link(const Scenario& scenario, const Event& event, LinkId link);

using EventList = std::vector<const Event*>;

/// There may be exponentially many paths, so this counts them and never lists them. It is for one thread.
class IdealRouting {
 public:
  explicit IdealRouting(const Scenario& scenario) : scenario_(scenario) {}

  /// A spread flow uses only the paths that none of `avoided` hits, if there are any. A flow with rails is
  /// spread over those under either balancing, by the rates of their NICs.
  FlowLinks of(const Flow& flow, Balancing balancing, const EventList& avoided = {});
  /// Every link that the flow may cross.
  FlowLinks possible(const Flow& flow) { return of(flow, balancings(scenario_).back()); }
  /// Whether the flow has a path that none of the events hits.
  bool can_avoid(const Flow& flow, const EventList& events);

 private:
  FlowLinks over_rails(const Flow& flow, Balancing balancing, const EventList& avoided);
  /// The flow's even spread between its first switch and its last.
  const FlowLinks& trunks_of(const Flow& flow);
  /// The even spread over the paths within `trunks` that none of `avoided` hits. Empty if there are none.
  FlowLinks spread_over(const Flow& flow, const FlowLinks& trunks, const EventList& avoided);

  const Scenario& scenario_;
  std::map<std::pair<SwitchId, SwitchId>, FlowLinks> trunks_;
  size_t crossings_kept_ = 0;
  std::vector<long double> paths_from_first_;  // By SwitchId. A double could overflow.
  std::vector<long double> paths_to_last_;
};

/// The name that tests/sim/promises uses.
using Ways = IdealRouting;

}  // namespace taketurns
