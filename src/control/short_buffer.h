#pragma once

#include <algorithm>
#include <cmath>

#include "control/quantities.h"

namespace taketurns {

/// Fits a fast flow's weight to a buffer that holds only a few levels, as a port does from 200 Gbit/s on.
///
/// The usual cut for loss fades within a burst, so it takes a steady loss of several percent to keep it up. This one
/// lasts. The flows on a link must agree on it, so it soon reaches a limit that rests only on the longest queue, which
/// they all have met. See journal/short-buffers.md.
class ShortBuffer {
 public:
  /// This part of a window has overflowed the buffer. `top` is the longest recent queue.
  void on_overflow(double part, Seconds top) { cut_ = std::max(cut_, std::min(limit(top), cut_ + kGain * part)); }

  /// The flow has sent for `elapsed`, in which this part of the usual cut has faded.
  void fade(Seconds elapsed, double part, Seconds top) {
    if (cut_ > 0) cut_ = std::max(0.0, cut_ * (1 - elapsed / kMemory) - part * std::max(cut_ - limit(top), 0.0));
  }

  /// What to take off the logarithm of the weight.
  double cut() const { return cut_; }
  /// From 0 to 1, how little room the queue has for swings.
  double tightness() const { return std::min(1.0, cut_ / kTightCut); }

 private:
  static constexpr Seconds kRoomyBuffer{200e-6};
  static constexpr Seconds kMemory{4};
  static constexpr double kGain = 8;
  static constexpr double kTightCut = 3;
  // With more, the targets sink into the hosts' noise.
  static constexpr double kMostCut = 5;

  static double limit(Seconds top) { return std::clamp(2 * std::log(kRoomyBuffer / top), 0.0, kMostCut); }

  double cut_ = 0;
};

}  // namespace taketurns
