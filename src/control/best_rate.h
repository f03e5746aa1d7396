#pragma once

#include <algorithm>

#include "taketurns/units.h"

namespace taketurns {

/// The best rate at which an endpoint has delivered payload over all its flows. It stands for the rate that the
/// endpoint's bursts would have alone, in the statistics and in judging which bytes can wait.
class BestRate {
 public:
  /// `busy` is the time with data to send since the last call.
  void on_delivered(Bytes size, Duration busy);
  void on_round_trip(Duration time) { longest_round_trip_ = std::max(longest_round_trip_, time); }
  /// There is nothing left to send.
  void on_drained();

  /// Zero until a rate has been measured.
  Rate get() const { return best_; }

 private:
  void restart();

  Rate best_;
  Bytes since_drained_;
  Bytes span_size_;
  Duration span_time_{};
  Duration longest_round_trip_{};  // In this span.
};

}  // namespace taketurns
