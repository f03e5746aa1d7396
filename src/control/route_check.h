#pragma once

#include <optional>

#include "control/law_view.h"

namespace taketurns {

/// Tells a route that has grown longer from a queue. No drain removes either, but only a queue grows when the flow
/// sends more.
class RouteCheck {
 public:
  /// Returns a delay to which the path keeps returning, and below which it never goes, whatever queues come and go on
  /// top of it. Drains cannot find that on several trunks.
  std::optional<Seconds> find_standing_delay(const LawView& law, double periods);
  /// This delay has stood while the flow delivered `rate`. Returns whether it is the same as the last.
  bool on_residue(const LawView& law, Seconds residue, Rate rate);
  /// Returns true once the delay has stayed there at a much higher `rate`. That lags, so the flow must still `claim` as
  /// much, and it must have measured the link.
  bool confirms(const LawView& law, Rate rate, Rate claim);
  void refute() { residue_ = {}; }

 private:
  Seconds standing_{};
  double since_return_ = 0;  // In periods between drains.
  int returns_ = 0;

  Seconds residue_{};
  Rate rate_;             // At which that was measured.
  double level_for_ = 0;  // In round trips at a higher one.
};

}  // namespace taketurns
