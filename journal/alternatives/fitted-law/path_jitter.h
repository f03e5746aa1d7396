#pragma once

#include <algorithm>
#include <array>

#include "taketurns/units.h"

namespace taketurns {

/// Learns how much of a path's delay is jitter. Jitter only ever adds to the least delay, so it reads as a queue that
/// no yielding can drain. But a queue changes smoothly from one sample to the next, and jitter does not.
class PathJitter {
 public:
  /// Only samples within `close` of each other are compared.
  void add(Time sent, Duration delay, Duration close) {
    if (sent < latest_[0].sent + close) {
      const double bend = to_seconds(abs(latest_[1].delay - (latest_[0].delay + delay) / 2));
      median_bend_ = bend > median_bend_ ? median_bend_ * kStep : std::max(median_bend_ / kStep, kLeastBend);
    }
    latest_ = {latest_[1], {sent, delay}};
  }

  /// What jitter adds to a sample, on average.
  Duration mean() const { return from_seconds(kMeanPerBend * (median_bend_ - kLeastBend)); }

 private:
  struct Sample {
    Time sent = Time::min();
    Duration delay{};
  };

  /// A step of a fixed ratio follows the median, at any scale, and a stall moves it no more than any other sample.
  static constexpr double kStep = 1.04;
  static constexpr double kLeastBend = 1e-6;
  /// It is 1.5 for one exponential wait, 1.9 for two in a row or an even one, and 2.3 for three.
  static constexpr double kMeanPerBend = 2;

  std::array<Sample, 2> latest_;
  double median_bend_ = kLeastBend;  // In seconds: how far a sample lies from the line between its neighbours.
};

}  // namespace taketurns
