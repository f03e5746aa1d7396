#pragma once

#include <algorithm>
#include <utility>

#include "control/quantities.h"

namespace taketurns {

/// Measures how erratic a path's delay is. A queue changes over round trips, so the several samples within one lie
/// close to a line. Tunnels and virtual machines delay each batch by itself, and bend that line.
class PathJitter {
 public:
  /// The mean distance of a sample from the middle of its neighbours.
  Seconds bend() const { return bend_; }

  void on_resume() { samples_ = 0; }
  /// No bend counts as more than `most`, so that one stall is soon forgotten.
  void on_sample(Seconds delay, Seconds most) {
    const Seconds middle = std::exchange(last_, delay);
    const Seconds first = std::exchange(before_last_, middle);
    samples_ = std::min(samples_ + 1, 3);
    if (samples_ < 3) return;
    gain_ = std::max(kGain, gain_ / (1 + gain_));  // The first samples are averaged equally.
    bend_ += gain_ * (std::clamp(abs(middle - (first + delay) / 2), Seconds(1e-9), most) - bend_);
  }

 private:
  static constexpr double kGain = 0.005;

  Seconds bend_{};
  Seconds last_{};
  Seconds before_last_{};
  int samples_ = 0;
  double gain_ = 0.125;
};

}  // namespace taketurns
