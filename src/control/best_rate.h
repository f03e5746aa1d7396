#pragma once

#include <algorithm>

#include "taketurns/units.h"

namespace taketurns {

/// The best rate at which an endpoint, or one of its flows, has delivered payload in its recent bursts. It estimates
/// the rate that they would have alone.
class BestRate {
 public:
  /// `busy` is the time with data to send since the last call, and `burst` the number of the present burst.
  void on_delivered(Bytes size, Duration busy, uint64_t burst);
  void on_round_trip(Duration time) { longest_round_trip_ = std::max(longest_round_trip_, time); }
  /// Call this when there is nothing left to send.
  void on_drained();

  /// Zero until a rate has been measured.
  Rate get() const { return std::max(best_, earlier_); }
  /// A single burst may have had only its share throughout.
  bool spans_several_bursts() const { return bursts_ > 1 || earlier_ > Rate(); }

 private:
  void restart();

  Rate best_;           // Of the latest bursts,
  Rate earlier_;        // and of those before them.
  int bursts_ = 0;      // Of the latest, those that have shown a rate.
  uint64_t burst_ = 0;  // The last of them.
  Bytes since_drained_;
  Bytes span_size_;
  Duration span_time_{};
  Duration longest_round_trip_{};  // The longest in the current measuring span.
};

}  // namespace taketurns
