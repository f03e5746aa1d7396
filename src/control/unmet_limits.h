#pragma once

#include <algorithm>
#include <utility>

#include "taketurns/units.h"

namespace taketurns {

/// Tells when the limits that a flow has learned may have gone, since several bursts in a row have not met them.
/// Nothing else would show that to bursts that are too short to measure a rate. See journal/wearing-off.md.
class UnmetLimits {
 public:
  void on_delivered(Bytes size) { present_.size += size; }
  void on_lost() { present_.has_lost = present_.has_met_limit = true; }
  /// The flow has met a queue, or the rate of its NIC.
  void on_limited() { present_.has_met_limit = true; }
  /// The last burst was paced for so many round trips.
  void on_new_burst(double trips) {
    const Burst last = std::exchange(present_, {});
    usual_size_ = std::max(usual_size_ * kSizeKept, last.size);
    // A small burst that is over at once says nothing of what a large one would meet.
    const unsigned tests = last.size * 2 >= usual_size_ || trips > kTestingTrips ? 1 : 0;
    lossless_ = last.has_lost ? 0 : lossless_ + tests;
    unlimited_ = last.has_met_limit ? 0 : unlimited_ + tests;
  }

  bool doubts_loss() const { return lossless_ >= kBursts; }
  bool doubts_peak() const { return unlimited_ >= kBursts; }

 private:
  struct Burst {
    Bytes size;
    bool has_lost = false;
    bool has_met_limit = false;
  };

  // Fewer can fit a policer's bucket, or miss a queue, by chance.
  static constexpr unsigned kBursts = 3;
  static constexpr double kTestingTrips = 6;
  static constexpr double kSizeKept = 0.98;  // By each burst.

  Burst present_{};
  Bytes usual_size_;  // Of the largest recent bursts.
  unsigned lossless_ = 0;
  unsigned unlimited_ = 0;
};

}  // namespace taketurns
