#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// What a flow has found of the way to its peer.
struct UdpPath {
  Duration round_trip;        ///< The latest, with the time in both hosts.
  Duration least_round_trip;  ///< Without that time.
  Rate nic_rate;              ///< As in FlowStatistics.
};

}  // namespace taketurns
