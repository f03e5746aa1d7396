// Plays recorded flows again, from their recorded starts, through ideal max-min fair sharing.
#pragma once

#include <vector>

#include "scenario/ideal_routing.h"

namespace taketurns {

struct Replay {
  /// Times are in seconds and sizes in bytes, as plain numbers for the inner loops.
  struct Transfer {
    uint32_t burst = 0;
    uint32_t flow = 0;  ///< An index into `flows`.
    double start = 0;
    /// It keeps its share until then, even if it is done. Otherwise the replay, which carries no headers, would run
    /// ahead of any transport on a full link.
    double recorded_end = 0;
    double deadline = 0;  ///< It counts as done by then at the latest.
    double bytes = 0;
  };
  struct RateChange {
    Duration at{};
    LinkId link = 0;
    Rate rate;
  };

  std::vector<FlowLinks> flows;
  std::vector<Transfer> transfers;
  std::vector<RateChange> rate_changes;
};

/// When the last transfer of each of `burst_count` bursts is done.
std::vector<Duration> replayed_ends(Replay replay, const std::vector<Link>& links, size_t burst_count);

}  // namespace taketurns
