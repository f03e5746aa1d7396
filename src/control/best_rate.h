#pragma once

#include <algorithm>

#include "taketurns/units.h"

namespace taketurns {

/// The best rate at which an endpoint has delivered payload over all its flows. It estimates the rate that the
/// endpoint's bursts would have alone, for the statistics and for judging which bytes can wait.
class BestRate {
 public:
  /// `busy` is the time with data to send since the last call.
  void on_delivered(Bytes size, Duration busy);
  void on_round_trip(Duration time) { longest_round_trip_ = std::max(longest_round_trip_, time); }
  /// Call this when there is nothing left to send.
  void on_drained();

  /// Zero until a rate has been measured.
  Rate get() const { return best_; }

 private:
  void restart();

  Rate best_;
  Bytes since_drained_;
  Bytes span_size_;
  Duration span_time_{};
  Duration longest_round_trip_{};  // The longest in the current measuring span.
};

}  // namespace taketurns
