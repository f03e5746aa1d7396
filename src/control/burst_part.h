#pragma once

#include "control/best_rate.h"
#include "taketurns/stream.h"

namespace taketurns {

/// One flow's part of its endpoint's bursts. The flow keeps it, and BurstTracker fills it in.
struct BurstPart {
  uint64_t burst = 0;  // The number of the burst that `delivered` belongs to.
  Bytes delivered;
  Bytes backlog;
  Bytes since_idle;  // What it has delivered since its backlog was last empty,
  Bytes joined_at;   // and what the endpoint had delivered then.
  BestRate rate;
  Duration measured_until{};  // On the endpoint's clock of time with data to send.
  uint64_t receiver = 0;      // The identity that the flow's session has reached. The flow sets this one.
  // The streams set these two: the split of the one that bids most, and its account while that counts a backlog.
  FlowSplit split;
  const void* bidder = nullptr;
  Bytes background;  // Their backlog that is in no burst.

  /// Whether all that the flow has to send is in no burst.
  bool is_in_background() const { return backlog == Bytes() && background > Bytes(); }
};

}  // namespace taketurns
