#pragma once

#include <utility>

namespace taketurns {

/// Tells when the limits that a flow has learned may have gone, since several bursts in a row have not met them.
/// Nothing else would show that to bursts that are too short to measure a rate. See journal/wearing-off.md.
class UnmetLimits {
 public:
  void on_lost() { present_.has_lost = present_.has_met_limit = true; }
  /// The flow has met a queue, or the rate of its NIC.
  void on_limited() { present_.has_met_limit = true; }
  void on_new_burst() {
    const Burst last = std::exchange(present_, {});
    lossless_ = last.has_lost ? 0 : lossless_ + 1;
    unlimited_ = last.has_met_limit ? 0 : unlimited_ + 1;
  }

  bool doubts_loss() const { return lossless_ >= kBursts; }
  bool doubts_peak() const { return unlimited_ >= kBursts; }

 private:
  struct Burst {
    bool has_lost = false;
    bool has_met_limit = false;
  };

  // Fewer can fit a policer's bucket, or miss a queue, by chance.
  static constexpr unsigned kBursts = 3;

  Burst present_{};
  unsigned lossless_ = 0;
  unsigned unlimited_ = 0;
};

}  // namespace taketurns
