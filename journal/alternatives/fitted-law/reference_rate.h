#pragma once

#include <algorithm>

#include "taketurns/units.h"

namespace taketurns {

/// The rate that an endpoint measures its share and its bursts against. That should be its NIC's, but a virtual NIC
/// states no rate or a fanciful one. So unless the user states it, it is learned from the best rate delivered.
class ReferenceRate {
 public:
  /// `stated` is the NIC's rate according to the user, or zero.
  explicit ReferenceRate(Rate stated);

  /// `busy` is the time with data to send since the last call.
  void on_delivered(Bytes size, Duration busy);
  void on_round_trip(Duration time) { longest_round_trip_ = std::max(longest_round_trip_, time); }
  /// There is nothing left to send.
  void on_drained();

  Rate ceiling() const { return ceiling_; }
  /// The ceiling without the headroom that it keeps for finding a higher rate.
  Rate path() const;
  /// Zero until a rate has been measured.
  Rate best() const { return best_; }

 private:
  Rate stated_;
  Rate ceiling_;
  Rate best_;
  Bytes since_drained_;
  Bytes span_size_;
  Duration span_time_{};
  Duration longest_round_trip_{};  // In this span.
};

}  // namespace taketurns
