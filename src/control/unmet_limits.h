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
    largest_ = std::max(largest_, last.size);
    // No number of small bursts tells what a large one would meet. But one that crawls is held back by the old loss.
    const bool is_large = last.size * 2 >= largest_;
    lossless_ = last.has_lost ? 0 : lossless_ + (is_large || trips > kCrawlingTrips ? 1 : 0);
    unlimited_ = last.has_met_limit ? 0 : unlimited_ + (is_large ? 1 : 0);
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
  static constexpr double kCrawlingTrips = 6;

  Burst present_{};
  Bytes largest_;
  unsigned lossless_ = 0;
  unsigned unlimited_ = 0;
};

}  // namespace taketurns
