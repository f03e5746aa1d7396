#pragma once

#include <algorithm>

#include "control/quantities.h"

namespace taketurns {

/// Finds the times at which a flow has a link to itself. It then stays at its best rate though its weight changes,
/// whereas a share of the link moves with the weights.
class Plateau {
 public:
  void on_weight(double weight) {
    weight_ = weight;
    least_weight_ = std::min(least_weight_, weight);
    most_weight_ = std::max(most_weight_, weight);
  }

  /// `rate` was measured over `span`. Returns true if the flow has been at its `best` for a while.
  bool on_measured(Rate rate, Seconds span, Rate best) {
    const double gain = std::min(1.0, 2 * span / kMinLength);
    mean_ = mean_ * (1 - gain) + rate * gain;
    if (mean_ > height_ * kMaxRise || mean_ < best * kMinPart) {
      height_ = mean_;
      length_ = {};
      least_weight_ = most_weight_ = weight_;
    }
    length_ += span;
    return length_ > kMinLength && mean_ > best * kMinPart && most_weight_ >= kMinWeightChange * least_weight_;
  }

 private:
  static constexpr Seconds kMinLength{0.03};  // Several periods between drains.
  static constexpr double kMaxRise = 1.05;
  static constexpr double kMinPart = 0.9;
  // A flow on its floor gains weight so slowly that its share looks level too.
  static constexpr double kMinWeightChange = 1.3;

  Rate mean_;
  Rate height_;
  Seconds length_{};
  double weight_ = 0;
  double least_weight_ = 0;  // These two are of the present plateau.
  double most_weight_ = 0;
};

}  // namespace taketurns
